package io.bumpless.engine.loader.sharing;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.DiscontinuedInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Propagates {@link Taint} through the operand stack and the local variables of one method. */
final class TaintInterpreter {
  /** Decides what the instructions do that reach beyond the method. */
  interface Effects {
    Taint readField(FieldInstruction field, Taint receiver);

    void writeField(FieldInstruction field, Taint receiver, Taint value);

    void writeElement(Taint array, Taint value);

    Taint castValue(Taint value, ClassDesc type);

    void createObject(String className);

    /** {@code operands} has the receiver, if any, and one entry for each argument. */
    Taint callMethod(InvokeInstruction call, List<Taint> operands);

    Taint callDynamic(InvokeDynamicInstruction call, List<Taint> operands);
  }

  /** A long or a double takes two slots of the stack. */
  private record Frame(Map<Integer, Taint> locals, List<Taint> stack) {
    Frame copy() {
      return new Frame(new HashMap<>(locals), new ArrayList<>(stack));
    }
  }

  private final CodeModel code;
  private final Effects effects;
  private final Map<Label, Frame> framesByLabel = new HashMap<>();
  private final Set<Label> passedLabels = new HashSet<>();
  private final Set<ExceptionCatch> activeHandlers = new HashSet<>();
  private Frame frame = new Frame(Map.of(), List.of());
  private boolean isReachable;
  private boolean needsPass = true;
  private Taint result = Taint.NONE;

  private TaintInterpreter(CodeModel code, Effects effects) {
    this.code = code;
    this.effects = effects;
  }

  /** Returns the taint of the result, given that of the parameters by their slots. */
  static Taint interpretCode(CodeModel code, Map<Integer, Taint> parameters, Effects effects) {
    TaintInterpreter interpreter = new TaintInterpreter(code, effects);
    while (interpreter.needsPass) {
      interpreter.runPass(parameters);
    }
    return interpreter.result;
  }

  private void runPass(Map<Integer, Taint> parameters) {
    needsPass = false;
    isReachable = true;
    passedLabels.clear();
    activeHandlers.clear();
    frame = new Frame(new HashMap<>(parameters), new ArrayList<>());
    for (CodeElement element : code) {
      if (element instanceof LabelTarget target) {
        enterLabel(target.label());
      } else if (isReachable) {
        interpretElement(element);
      }
    }
  }

  private void enterLabel(Label label) {
    if (isReachable) {
      mergeFrame(label, frame);
    }
    passedLabels.add(label);
    for (ExceptionCatch handler : code.exceptionHandlers()) {
      if (handler.tryStart().equals(label)) {
        activeHandlers.add(handler);
      } else if (handler.tryEnd().equals(label)) {
        activeHandlers.remove(handler);
      }
    }
    Frame merged = framesByLabel.get(label);
    if (merged != null) {
      isReachable = true;
      frame = merged.copy();
      mergeIntoHandlers();
    }
  }

  private void mergeIntoHandlers() {
    for (ExceptionCatch handler : activeHandlers) {
      mergeFrame(handler.handler(), new Frame(frame.locals, List.of(Taint.NONE)));
    }
  }

  private void mergeFrame(Label label, Frame source) {
    Frame previous = framesByLabel.get(label);
    Frame merged = source.copy();
    if (previous != null) {
      previous.locals.forEach((slot, taint) -> merged.locals.merge(slot, taint, Taint::merge));
      for (int index = 0; index < merged.stack.size(); index++) {
        merged.stack.set(index, merged.stack.get(index).merge(previous.stack.get(index)));
      }
    }
    framesByLabel.put(label, merged);
    needsPass |= passedLabels.contains(label) && !merged.equals(previous);
  }

  private void interpretElement(CodeElement element) {
    switch (element) {
      case LoadInstruction load ->
          push(load.typeKind(), frame.locals.getOrDefault(load.slot(), Taint.NONE));
      case StoreInstruction store -> storeLocal(store.slot(), pop(store.typeKind()));
      case ConstantInstruction constant -> push(constant.typeKind(), Taint.NONE);
      case ConvertInstruction conversion -> push(conversion.toType(), pop(conversion.fromType()));
      case OperatorInstruction operator -> applyOperator(operator);
      case StackInstruction instruction -> rearrangeStack(instruction.opcode());
      case ArrayLoadInstruction load -> {
        popSlots(1);
        push(load.typeKind(), popSlots(1).getElementTaint());
      }
      case ArrayStoreInstruction store -> {
        Taint value = pop(store.typeKind());
        effects.writeElement(popSlots(2), value);
      }
      case FieldInstruction field -> accessField(field);
      case InvokeInstruction call -> {
        List<Taint> operands = popOperands(call.typeSymbol(), call.opcode() != Opcode.INVOKESTATIC);
        push(TypeKind.from(call.typeSymbol().returnType()), effects.callMethod(call, operands));
      }
      case InvokeDynamicInstruction call -> {
        List<Taint> operands = popOperands(call.typeSymbol(), false);
        push(TypeKind.from(call.typeSymbol().returnType()), effects.callDynamic(call, operands));
      }
      case NewObjectInstruction allocation -> {
        effects.createObject(allocation.className().asInternalName());
        frame.stack.add(Taint.NONE);
      }
      case NewMultiArrayInstruction array -> frame.stack.add(popSlots(array.dimensions()));
      case TypeCheckInstruction check -> {
        Taint value = popSlots(1);
        frame.stack.add(
            check.opcode() == Opcode.CHECKCAST
                ? effects.castValue(value, check.type().asSymbol())
                : Taint.NONE);
      }
      case MonitorInstruction _ -> popSlots(1);
      case BranchInstruction branch -> {
        String name = branch.opcode().name();
        isReachable = !name.startsWith("GOTO");
        popSlots(name.startsWith("IF_") ? 2 : isReachable ? 1 : 0);
        mergeFrame(branch.target(), frame);
      }
      case TableSwitchInstruction table -> branchToCases(table.defaultTarget(), table.cases());
      case LookupSwitchInstruction table -> branchToCases(table.defaultTarget(), table.cases());
      case ReturnInstruction exit -> {
        result = result.merge(pop(exit.typeKind()));
        isReachable = false;
      }
      case ThrowInstruction _ -> isReachable = false;
      case DiscontinuedInstruction _ -> {
        // The subroutines of class files before Java 7 are not followed.
        effects.writeElement(Taint.NONE, Taint.DEEP);
        isReachable = false;
      }
      default -> {}
    }
  }

  private void storeLocal(int slot, Taint value) {
    if (value == Taint.NONE) {
      frame.locals.remove(slot);
    } else {
      frame.locals.put(slot, value);
      mergeIntoHandlers();
    }
  }

  private void branchToCases(Label defaultTarget, List<SwitchCase> cases) {
    popSlots(1);
    mergeFrame(defaultTarget, frame);
    cases.forEach(each -> mergeFrame(each.target(), frame));
    isReachable = false;
  }

  private void accessField(FieldInstruction field) {
    TypeKind kind = TypeKind.from(field.typeSymbol());
    switch (field.opcode()) {
      case GETSTATIC -> push(kind, effects.readField(field, Taint.NONE));
      case GETFIELD -> push(kind, effects.readField(field, popSlots(1)));
      default -> {
        Taint value = pop(kind);
        effects.writeField(field, popSlots(field.opcode() == Opcode.PUTFIELD ? 1 : 0), value);
      }
    }
  }

  private void applyOperator(OperatorInstruction operator) {
    int size = operator.typeKind().slotSize();
    switch (operator.opcode()) {
      case INEG, LNEG, FNEG, DNEG -> {}
      case ARRAYLENGTH -> push(TypeKind.INT, popSlots(1));
      case ISHL, ISHR, IUSHR, LSHL, LSHR, LUSHR, FCMPL, FCMPG -> popSlots(1);
      case LCMP, DCMPL, DCMPG -> popSlots(3);
      default -> popSlots(size);
    }
  }

  private void rearrangeStack(Opcode opcode) {
    switch (opcode) {
      case POP -> popSlots(1);
      case POP2 -> popSlots(2);
      case DUP -> duplicateSlots(1, 1);
      case DUP_X1 -> duplicateSlots(1, 2);
      case DUP_X2 -> duplicateSlots(1, 3);
      case DUP2 -> duplicateSlots(2, 2);
      case DUP2_X1 -> duplicateSlots(2, 3);
      case DUP2_X2 -> duplicateSlots(2, 4);
      default -> Collections.swap(frame.stack, frame.stack.size() - 1, frame.stack.size() - 2);
    }
  }

  /** Inserts the top {@code count} slots again, below the top {@code depth} slots. */
  private void duplicateSlots(int count, int depth) {
    int size = frame.stack.size();
    frame.stack.addAll(size - depth, List.copyOf(frame.stack.subList(size - count, size)));
  }

  private List<Taint> popOperands(MethodTypeDesc type, boolean hasReceiver) {
    List<Taint> operands = new ArrayList<>();
    for (ClassDesc parameter : type.parameterList().reversed()) {
      operands.addFirst(pop(TypeKind.from(parameter)));
    }
    if (hasReceiver) {
      operands.addFirst(popSlots(1));
    }
    return operands;
  }

  private void push(TypeKind kind, Taint taint) {
    for (int count = 0; count < kind.slotSize(); count++) {
      frame.stack.add(kind == TypeKind.REFERENCE ? taint : Taint.NONE);
    }
  }

  private Taint pop(TypeKind kind) {
    return popSlots(kind.slotSize());
  }

  /** Returns the taint of the lowest removed slot. */
  private Taint popSlots(int count) {
    Taint taint = Taint.NONE;
    for (int index = 0; index < count; index++) {
      taint = frame.stack.removeLast();
    }
    return taint;
  }
}
