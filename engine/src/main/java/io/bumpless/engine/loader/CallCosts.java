package io.bumpless.engine.loader;

import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.Set;

/**
 * Fixed estimates of work that instrumentation cannot count, because it happens inside the JDK or
 * depends on the JVM's object layout.
 */
final class CallCosts {
  /** Throwing and catching takes about a microsecond. */
  static final int EXCEPTION_ITERATIONS = 100;

  static final int OBJECT_BYTES = 32;
  static final int COLLECTION_ENTRY_BYTES = 16;

  private static final Set<String> INSERTING_METHODS =
      Set.of("add", "addFirst", "addLast", "offer", "push", "put");

  private CallCosts() {}

  static int getElementBytes(TypeKind kind) {
    return switch (kind) {
      case BOOLEAN, BYTE, VOID -> 1;
      case CHAR, SHORT -> 2;
      case INT, FLOAT, REFERENCE -> 4;
      case LONG, DOUBLE -> 8;
    };
  }

  /** Returns the bytes that {@code call} allocates per unit of its last argument, or 0. */
  static int getBytesPerLastArgument(InvokeInstruction call) {
    if (!call.type().stringValue().contains("I)") || call.type().stringValue().contains("[I)")) {
      return 0;
    }
    return switch (call.owner().asInternalName() + "." + call.name()) {
      case "java/util/Arrays.copyOf" -> {
        ClassDesc elementType = call.typeSymbol().returnType().componentType();
        yield getElementBytes(TypeKind.from(elementType));
      }
      case "java/lang/String.repeat",
          "java/lang/StringBuilder.<init>",
          "java/nio/ByteBuffer.allocate" ->
          1;
      case "java/util/ArrayList.<init>",
          "java/util/ArrayDeque.<init>",
          "java/util/HashMap.<init>" ->
          getElementBytes(TypeKind.REFERENCE);
      default -> 0;
    };
  }

  static boolean isArrayCopy(InvokeInstruction call) {
    return call.name().equalsString("arraycopy")
        && call.owner().name().equalsString("java/lang/System");
  }

  static boolean isCollectionInsertion(InvokeInstruction call) {
    return INSERTING_METHODS.contains(call.name().stringValue())
        && call.owner().asInternalName().startsWith("java/util/");
  }
}
