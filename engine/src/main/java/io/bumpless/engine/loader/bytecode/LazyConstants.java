package io.bumpless.engine.loader.bytecode;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Recognizes static fields that are assigned as {@code if (F == null) F = f();}. */
public final class LazyConstants {
  private LazyConstants() {}

  /** Returns true if {@code code} assigns the field of {@code assignment} in no other way. */
  public static boolean isLazyConstant(List<Instruction> code, FieldInstruction assignment) {
    for (int index = 0; index < code.size(); index++) {
      if (isAccess(code.get(index), Opcode.PUTSTATIC, assignment)
          && !isLazyAssignment(code, index)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the methods that {@code model} calls only to compute its private lazy constants. Which
   * step does that differs between replicas. Other classes may call them for any purpose.
   */
  public static Set<MethodReference> findFactories(ClassModel model, ClassFileSource source) {
    Set<MethodReference> factories = new HashSet<>();
    Set<MethodReference> otherCallees = new HashSet<>();
    for (MethodModel method : model.methods()) {
      List<Instruction> code = listCodeOutsideInitializer(method);
      for (int index = 0; index < code.size(); index++) {
        boolean isFactoryCall =
            isLazyAssignment(code, index + 1)
                && isPrivateConstant(model, source, (FieldInstruction) code.get(index + 1));
        (isFactoryCall ? factories : otherCallees)
            .addAll(MethodReference.findCallees(code.get(index)));
      }
    }
    factories.removeAll(otherCallees);
    factories.retainAll(
        model.methods().stream()
            .filter(method -> method.code().isPresent())
            .map(MethodReference::of)
            .toList());
    return factories;
  }

  private static List<Instruction> listCodeOutsideInitializer(MethodModel method) {
    return method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME)
        ? List.of()
        : ControlFlow.listInstructions(method);
  }

  private static boolean isPrivateConstant(
      ClassModel model, ClassFileSource source, FieldInstruction assignment) {
    return assignment.owner().equals(model.thisClass())
        && model.fields().stream()
            .anyMatch(
                field ->
                    field.fieldName().equals(assignment.name())
                        && field.flags().has(AccessFlag.PRIVATE))
        && listNestmates(model, source)
            .flatMap(nestmate -> nestmate.methods().stream())
            .allMatch(method -> isLazyConstant(listCodeOutsideInitializer(method), assignment));
  }

  /** Returns the classes that can access the private fields of {@code model}, including itself. */
  private static Stream<ClassModel> listNestmates(ClassModel model, ClassFileSource source) {
    ClassModel host =
        model
            .findAttribute(Attributes.nestHost())
            .flatMap(attribute -> source.parseClass(attribute.nestHost().asInternalName()))
            .orElse(model);
    return Stream.concat(
        Stream.of(host),
        host.findAttribute(Attributes.nestMembers()).stream()
            .flatMap(attribute -> attribute.nestMembers().stream())
            .flatMap(member -> source.parseClass(member.asInternalName()).stream()));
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
        && access.owner().name().equalsString(other.owner().asInternalName())
        && access.name().equalsString(other.name().stringValue());
  }
}
