package io.bumpless.engine.loader;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds the short methods that can neither loop nor recurse. They need no metering, so accessors
 * and arithmetic helpers stay small enough for the JIT compiler to inline.
 */
final class BoundedMethods {
  /** Limits the work, with that of its callees, that a method does without being charged. */
  private static final int MAX_INSTRUCTION_COUNT = 128;

  private static final int UNBOUNDED = MAX_INSTRUCTION_COUNT + 1;

  /** A hash table calls this once per colliding key, in a loop that nothing else charges. */
  private static final String EQUALS_SIGNATURE = "equals(Ljava/lang/Object;)Z";

  /** Types whose methods call back into component code only through an argument. */
  private static final Set<String> VALUE_CLASSES =
      Set.of(
          "io/bumpless/sdk/Input",
          "io/bumpless/sdk/ReadableBytes",
          "io/bumpless/sdk/Table",
          "io/bumpless/sdk/WritableBytes",
          "java/lang/Double",
          "java/lang/Float",
          "java/lang/Integer",
          "java/lang/Long",
          "java/lang/Math",
          "java/lang/StrictMath",
          "java/lang/String",
          "java/lang/StringBuilder",
          "java/util/BitSet");

  private final ClassHierarchy hierarchy;
  private final Map<MethodReference, Integer> instructionCounts = new HashMap<>();

  BoundedMethods(ClassHierarchy hierarchy) {
    this.hierarchy = hierarchy;
  }

  boolean isBounded(MethodModel method) {
    return countInstructions(method) < UNBOUNDED;
  }

  private int countInstructions(MethodModel method) {
    MethodReference reference = MethodReference.of(method);
    // A recursive call finds the provisional value.
    Integer knownCount = instructionCounts.putIfAbsent(reference, UNBOUNDED);
    if (knownCount != null) {
      return knownCount;
    }
    CodeModel code = method.code().orElse(null);
    if (code == null
        || reference.getSignature().equals(EQUALS_SIGNATURE)
        || !code.exceptionHandlers().isEmpty()
        || ControlFlow.hasLoop(code)) {
      return UNBOUNDED;
    }
    int count = 0;
    for (CodeElement element : code) {
      count +=
          switch (element) {
            case InvokeInstruction call -> 1 + countCalleeInstructions(call);
            case InvokeDynamicInstruction call ->
                hasOnlyValueParameters(call.typeSymbol()) ? 1 : UNBOUNDED;
            case Instruction _ -> 1;
            default -> 0;
          };
      if (count >= UNBOUNDED) {
        return UNBOUNDED;
      }
    }
    instructionCounts.put(reference, count);
    return count;
  }

  private int countCalleeInstructions(InvokeInstruction call) {
    MethodReference callee = MethodReference.of(call);
    boolean isJdkConstructor = callee.isConstructor() && callee.owner().startsWith("java/lang/");
    if (isJdkConstructor || VALUE_CLASSES.contains(callee.owner())) {
      return hasOnlyValueParameters(call.typeSymbol()) ? 0 : UNBOUNDED;
    }
    return hierarchy
        .findDeclaration(callee)
        .filter(method -> !isOverridable(method))
        .map(this::countInstructions)
        .orElse(UNBOUNDED);
  }

  private static boolean isOverridable(MethodModel method) {
    return !(method.parent().orElseThrow().flags().has(AccessFlag.FINAL)
        || method.flags().has(AccessFlag.FINAL)
        || method.flags().has(AccessFlag.STATIC)
        || method.flags().has(AccessFlag.PRIVATE));
  }

  private static boolean hasOnlyValueParameters(MethodTypeDesc type) {
    return type.parameterList().stream()
        .allMatch(
            parameter -> parameter.isPrimitive() || parameter.equals(ConstantDescs.CD_String));
  }
}
