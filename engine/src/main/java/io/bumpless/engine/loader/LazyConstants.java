package io.bumpless.engine.loader;

import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Recognizes static fields that are assigned as {@code if (F == null) F = f();}. */
final class LazyConstants {
  private LazyConstants() {}

  /** Returns true if {@code code} assigns the field of {@code assignment} in no other way. */
  static boolean isLazyConstant(List<Instruction> code, FieldInstruction assignment) {
    for (int index = 0; index < code.size(); index++) {
      if (isAccess(code.get(index), Opcode.PUTSTATIC, assignment)
          && !isLazyAssignment(code, index)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the methods that {@code model} calls only to compute its lazy constants. Which step
   * does that differs between replicas.
   */
  static Set<MethodReference> findFactories(ClassModel model) {
    Map<MethodReference, String> fieldsByFactory = new HashMap<>();
    Set<MethodReference> otherCallees = new HashSet<>();
    Set<String> variables = new HashSet<>();
    for (MethodModel method : model.methods()) {
      if (method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME)) {
        continue;
      }
      List<Instruction> code = ControlFlow.listInstructions(method);
      for (int index = 0; index < code.size(); index++) {
        Instruction instruction = code.get(index);
        if (isLazyAssignment(code, index + 1)) {
          FieldInstruction assignment = (FieldInstruction) code.get(++index);
          fieldsByFactory.put(
              MethodReference.of((InvokeInstruction) instruction), assignment.name().stringValue());
        } else if (instruction instanceof FieldInstruction access
            && access.opcode() == Opcode.PUTSTATIC) {
          variables.add(access.name().stringValue());
        } else {
          otherCallees.addAll(MethodReference.findCallees(instruction));
        }
      }
    }
    fieldsByFactory.values().removeAll(variables);
    fieldsByFactory.keySet().removeAll(otherCallees);
    return fieldsByFactory.keySet();
  }

  private static boolean isLazyAssignment(List<Instruction> code, int index) {
    return index >= 3
        && index < code.size()
        && code.get(index) instanceof FieldInstruction assignment
        && assignment.opcode() == Opcode.PUTSTATIC
        && isAccess(code.get(index - 3), Opcode.GETSTATIC, assignment)
        && code.get(index - 2).opcode() == Opcode.IFNONNULL
        && code.get(index - 1).opcode() == Opcode.INVOKESTATIC;
  }

  private static boolean isAccess(Instruction instruction, Opcode opcode, FieldInstruction other) {
    return instruction instanceof FieldInstruction access
        && access.opcode() == opcode
        && access.field().equals(other.field());
  }
}
