package io.bumpless.engine.loader;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes static fields that are not constants: those that are assigned outside a class
 * initializer, and those that it sets to a new array or object which it then does not fill.
 */
final class StaticScratch {
  private static final Pattern IMMUTABLE_TYPES =
      Pattern.compile("[BCDFIJSZ]|Ljava/(math/\\w+|lang/(String|Object)|util/(Locale|UUID));");
  private static final Pattern JDK_FACTORIES =
      Pattern.compile("allocate|wrap|order|as\\w+Buffer|matcher|get\\w*Instance|new\\w+");

  private StaticScratch() {}

  /**
   * Returns true if {@code method}, which has code, assigns such a field. {@code classFinder}
   * returns a class of its archive, or null.
   */
  static boolean isAssignedBy(
      MethodModel method, Function<String, @Nullable ClassModel> classFinder) {
    boolean isInitializer = method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME);
    Set<String> unfilledFields = new HashSet<>();
    boolean followsAllocation = false;
    boolean followsZero = false;
    boolean followsFactory = false;
    for (CodeElement element : method.code().orElseThrow()) {
      if (element instanceof FieldInstruction field) {
        if (field.opcode() == Opcode.GETSTATIC) {
          unfilledFields.remove(field.name().stringValue());
        } else if (field.opcode() == Opcode.PUTSTATIC && !isInitializer && !followsFactory) {
          return true;
        } else if (field.opcode() == Opcode.PUTSTATIC
            && followsAllocation
            && !isImmutable(field.typeSymbol(), classFinder)) {
          unfilledFields.add(field.name().stringValue());
        }
      }
      if (element instanceof Instruction instruction) {
        followsAllocation =
            isAllocation(instruction)
                && !(followsZero && !(instruction instanceof InvokeInstruction));
        followsZero = instruction.opcode() == Opcode.ICONST_0;
        followsFactory = isOwnFactory(instruction);
      }
    }
    return !unfilledFields.isEmpty();
  }

  private static boolean isImmutable(
      ClassDesc type, Function<String, @Nullable ClassModel> classFinder) {
    ClassModel model = classFinder.apply(MethodReference.getInternalName(type));
    if (model == null) {
      return IMMUTABLE_TYPES.matcher(type.descriptorString()).matches();
    }
    return model.flags().has(AccessFlag.ENUM)
        || (!model.flags().has(AccessFlag.ABSTRACT)
            && model.fields().stream()
                .filter(field -> !field.flags().has(AccessFlag.STATIC))
                .allMatch(
                    field ->
                        field.flags().has(AccessFlag.FINAL)
                            && IMMUTABLE_TYPES.matcher(field.fieldType()).matches()));
  }

  private static boolean isAllocation(Instruction instruction) {
    if (instruction instanceof InvokeInstruction call) {
      MethodReference callee = MethodReference.of(call);
      // A constructor that takes an object is given its content.
      return (callee.isConstructor()
              && call.typeSymbol().parameterList().stream().allMatch(ClassDesc::isPrimitive))
          || (CallPolicy.isJdkClass(callee.owner())
              && JDK_FACTORIES.matcher(callee.name()).matches());
    }
    Opcode opcode = instruction.opcode();
    return opcode == Opcode.NEWARRAY
        || opcode == Opcode.ANEWARRAY
        || opcode == Opcode.MULTIANEWARRAY;
  }

  /** A constant that is computed on first use comes from such a call. */
  private static boolean isOwnFactory(Instruction instruction) {
    return instruction instanceof InvokeInstruction call
        && call.opcode() == Opcode.INVOKESTATIC
        && call.typeSymbol().parameterCount() == 0
        && !CallPolicy.isJdkClass(call.owner().asInternalName());
  }
}
