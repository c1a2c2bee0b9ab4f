package io.bumpless.engine.loader.instrument;

import io.bumpless.engine.loader.bytecode.CallPolicy;
import io.bumpless.engine.loader.bytecode.ClassFileSource;
import io.bumpless.engine.loader.bytecode.ControlFlow;
import io.bumpless.engine.loader.bytecode.MethodReference;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the methods that need no meter in semantics version 0: the short ones that call only other
 * such methods, through no virtual call. A replay depends on it, so it must not change.
 */
final class LeafMetering {
  /** Limits the work, with that of its callees, that a method does without being charged. */
  private static final int MAX_INSTRUCTION_COUNT = 128;

  private static final int UNBOUNDED = MAX_INSTRUCTION_COUNT + 1;

  private final ClassFileSource source;
  private final Map<MethodReference, Integer> instructionCounts = new HashMap<>();

  LeafMetering(ClassFileSource source) {
    this.source = source;
  }

  boolean isUnmetered(MethodModel method) {
    return countInstructions(method) < UNBOUNDED;
  }

  private int countInstructions(MethodModel method) {
    MethodReference reference = MethodReference.of(method);
    // A recursive call finds the provisional value.
    Integer knownCount = instructionCounts.putIfAbsent(reference, UNBOUNDED);
    if (knownCount != null) {
      return knownCount;
    }
    if (ControlFlow.needsMeter(method)) {
      return UNBOUNDED;
    }
    int count = 0;
    for (CodeElement element : method.code().orElseThrow()) {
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
    if (CallPolicy.isValueOperation(callee)) {
      return hasOnlyValueParameters(call.typeSymbol()) ? 0 : UNBOUNDED;
    }
    return source.parseClass(callee.owner()).stream()
        .flatMap(model -> model.methods().stream())
        .filter(
            method ->
                method.methodName().equalsString(callee.name())
                    && method.methodType().equalsString(callee.descriptor()))
        .findFirst()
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
