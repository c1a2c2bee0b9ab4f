package io.bumpless.engine.loader.sharing;

import io.bumpless.engine.loader.bytecode.CallPolicy;
import io.bumpless.engine.loader.bytecode.CallTargets;
import io.bumpless.engine.loader.bytecode.CallTargets.Lambda;
import io.bumpless.engine.loader.bytecode.ControlFlow;
import io.bumpless.engine.loader.bytecode.MethodReference;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ConstantDescs;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The objects and lambdas that a static initializer creates, whose code can run after it. */
final class InitializerCode {
  final Set<String> instantiatedClasses = new LinkedHashSet<>();
  final Set<Lambda> lambdas = new LinkedHashSet<>();

  private final CallTargets targets;
  private final Set<MethodReference> visitedMethods = new HashSet<>();

  InitializerCode(CallTargets targets, String className) {
    this.targets = targets;
    visitMethod(new MethodReference(className, ConstantDescs.CLASS_INIT_NAME, "()V"));
  }

  private void visitMethod(MethodReference method) {
    if (visitedMethods.add(method)) {
      targets.findMethod(method).ifPresent(this::scanMethod);
    }
  }

  private void scanMethod(MethodModel method) {
    List<Instruction> code = ControlFlow.listInstructions(method);
    for (int index = 0; index < code.size(); index++) {
      Instruction instruction = code.get(index);
      if (instruction instanceof NewObjectInstruction allocation) {
        instantiatedClasses.add(allocation.className().asInternalName());
      } else if (instruction instanceof InvokeInstruction call) {
        targets.findTargets(MethodReference.of(call), false).forEach(this::visitMethod);
      } else if (index + 1 < code.size() && isLoop(code.get(index + 1))) {
        Lambda.of(instruction)
            .ifPresent(lambda -> visitMethod(MethodReference.of(lambda.implementation())));
      } else {
        Lambda.of(instruction).ifPresent(lambdas::add);
      }
    }
  }

  /** Returns true for a JDK call whose last argument runs only during the initializer. */
  private static boolean isLoop(Instruction instruction) {
    return instruction instanceof InvokeInstruction call
        && CallPolicy.isJdkClass(call.owner().asInternalName())
        && (call.name().stringValue().matches("forEach\\w*|setAll")
            || (call.owner().asInternalName().matches("java/util/stream/\\w*Stream")
                && !call.name().equalsString("onClose")));
  }
}
