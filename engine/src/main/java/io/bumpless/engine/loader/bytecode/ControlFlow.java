package io.bumpless.engine.loader.bytecode;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the backward branches of a method. Every loop has one, or an exception handler. */
public final class ControlFlow {
  private final Set<Label> precedingLabels = new HashSet<>();

  public static List<Instruction> listInstructions(MethodModel method) {
    return method.code().stream()
        .flatMap(CodeModel::elementStream)
        .filter(Instruction.class::isInstance)
        .map(Instruction.class::cast)
        .toList();
  }

  /** Returns true if {@code method} must be metered, whichever methods it calls. */
  public static boolean needsMeter(MethodModel method) {
    CodeModel code = method.code().orElse(null);
    // A hash table calls equals once per colliding key, in a loop that nothing else charges.
    return code == null
        || MethodReference.of(method).getSignature().equals("equals(Ljava/lang/Object;)Z")
        || !code.exceptionHandlers().isEmpty()
        || hasLoop(code);
  }

  public static boolean hasLoop(CodeModel code) {
    ControlFlow flow = new ControlFlow();
    for (CodeElement element : code) {
      if (flow.visitElement(element)) {
        return true;
      }
    }
    return false;
  }

  /** Visits the method's next element, and returns true if it can branch backward. */
  public boolean visitElement(CodeElement element) {
    return switch (element) {
      case LabelTarget target -> {
        precedingLabels.add(target.label());
        yield false;
      }
      case BranchInstruction branch -> precedingLabels.contains(branch.target());
      case TableSwitchInstruction table -> isAnyBackward(table.defaultTarget(), table.cases());
      case LookupSwitchInstruction table -> isAnyBackward(table.defaultTarget(), table.cases());
      default -> false;
    };
  }

  private boolean isAnyBackward(Label defaultTarget, List<SwitchCase> cases) {
    return precedingLabels.contains(defaultTarget)
        || cases.stream().map(SwitchCase::target).anyMatch(precedingLabels::contains);
  }

  /** Returns the handlers that only release the lock of a synchronized block, and rethrow. */
  public static Set<Label> findMonitorHandlers(CodeModel code) {
    Set<Label> handlers = new HashSet<>();
    for (ExceptionCatch entry : code.exceptionHandlers()) {
      List<Opcode> opcodes =
          code.elementStream()
              .dropWhile(
                  element ->
                      !(element instanceof LabelTarget target
                          && target.label().equals(entry.handler())))
              .filter(Instruction.class::isInstance)
              .map(element -> ((Instruction) element).opcode())
              .limit(5)
              .toList();
      // It stores the exception, loads and releases the lock, and loads and throws the exception.
      if (entry.catchType().isEmpty()
          && opcodes.size() == 5
          && opcodes.get(2) == Opcode.MONITOREXIT
          && opcodes.get(4) == Opcode.ATHROW) {
        handlers.add(entry.handler());
      }
    }
    return handlers;
  }
}
