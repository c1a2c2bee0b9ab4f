package io.bumpless.engine.loader.instrument;

import io.bumpless.engine.loader.bytecode.CallPolicy;
import io.bumpless.engine.loader.bytecode.CallTargets;
import io.bumpless.engine.loader.bytecode.CallTargets.Lambda;
import io.bumpless.engine.loader.bytecode.ControlFlow;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.bytecode.ReachableCode;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the methods that need no meter, so that the JIT compiler inlines them and optimizes the
 * loops around their calls. Two invariants keep the budget sound:
 *
 * <ul>
 *   <li>Every loop, and every cycle of calls, passes through a metered method.
 *   <li>A call of an unmetered method runs at most {@link #MAX_INSTRUCTION_COUNT} instructions
 *       outside metered methods and the JDK.
 * </ul>
 *
 * <p>A depth-first search meters each method that closes a cycle, and each one that calls code from
 * which the graph has no edges, such as a lambda or a JDK method that takes an object.
 */
public final class CallGraphMetering {
  private static final int MAX_INSTRUCTION_COUNT = 512;
  private static final int METERED = MAX_INSTRUCTION_COUNT + 1;

  /** These take objects, but call none of their methods. */
  private static final Set<String> CALLBACK_FREE_METHODS =
      Set.of("java.lang.System.arraycopy", "java.lang.Object.getClass");

  private final CallTargets targets;
  private final Map<MethodReference, Integer> instructionCounts = new HashMap<>();
  private final Set<MethodReference> activeMethods = new HashSet<>();

  private CallGraphMetering(CallTargets targets) {
    this.targets = targets;
  }

  /** Returns the unmetered methods of {@code code}, which are the same on every machine. */
  public static Set<MethodReference> findUnmeteredMethods(ReachableCode code) {
    CallGraphMetering search = new CallGraphMetering(code.getTargets());
    return code.getMethods().stream()
        .filter(method -> search.countInstructions(method) < METERED)
        .map(MethodReference::of)
        .collect(Collectors.toUnmodifiableSet());
  }

  private int countInstructions(MethodModel method) {
    MethodReference reference = MethodReference.of(method);
    Integer knownCount = instructionCounts.get(reference);
    if (knownCount != null) {
      return knownCount;
    }
    int count = 0;
    if (ControlFlow.needsMeter(method)) {
      count = METERED;
    } else {
      activeMethods.add(reference);
      for (Instruction instruction : ControlFlow.listInstructions(method)) {
        count = count < METERED ? count + 1 + countCalleeInstructions(instruction) : METERED;
      }
      activeMethods.remove(reference);
    }
    instructionCounts.put(reference, count);
    return count;
  }

  private int countCalleeInstructions(Instruction instruction) {
    return switch (instruction) {
      case InvokeInstruction call -> countTargetInstructions(call);
      case InvokeDynamicInstruction call ->
          Lambda.of(call).isPresent() || takesOnlyValues(call.typeSymbol()) ? 0 : METERED;
      default -> 0;
    };
  }

  /** A metered target charges its own instructions, so it counts for none. */
  private int countTargetInstructions(InvokeInstruction call) {
    MethodReference callee = MethodReference.of(call);
    boolean isVirtual =
        call.opcode() == Opcode.INVOKEVIRTUAL || call.opcode() == Opcode.INVOKEINTERFACE;
    if (isCallbackFree(callee, call.opcode() == Opcode.INVOKESTATIC)) {
      return 0;
    }
    if (isVirtual && !targets.findLambdas(callee.owner(), callee.name()).isEmpty()) {
      return METERED;
    }
    int maxCount = 0;
    for (MethodReference target : targets.findTargets(callee, isVirtual)) {
      MethodModel method = targets.findMethod(target).orElse(null);
      if (method == null || activeMethods.contains(target)) {
        return METERED;
      }
      int count = method.code().isPresent() ? countInstructions(method) : 0;
      maxCount = count < METERED ? Math.max(maxCount, count) : maxCount;
    }
    return maxCount;
  }

  /** Returns true for a call into the JDK or the SDK that cannot run component code. */
  private static boolean isCallbackFree(MethodReference callee, boolean isStatic) {
    boolean hasFixedTarget =
        (isStatic && CallPolicy.isJdkClass(callee.owner()))
            || callee.owner().startsWith("[")
            || CallPolicy.isValueOperation(callee);
    return CALLBACK_FREE_METHODS.contains(callee.toString())
        || (hasFixedTarget && takesOnlyValues(MethodTypeDesc.ofDescriptor(callee.descriptor())));
  }

  private static boolean takesOnlyValues(MethodTypeDesc type) {
    return type.parameterList().stream().allMatch(CallGraphMetering::isValue);
  }

  private static boolean isValue(ClassDesc type) {
    return type.isArray()
        ? isValue(type.componentType())
        : type.isPrimitive() || type.equals(ConstantDescs.CD_String);
  }
}
