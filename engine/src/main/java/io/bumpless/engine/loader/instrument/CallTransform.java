package io.bumpless.engine.loader.instrument;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import io.bumpless.engine.loader.bytecode.ClassHierarchy;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.support.Meter;
import io.bumpless.engine.loader.support.OperandSizes;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites single instructions: charges allocations and JDK calls before they happen, and aborts
 * before a forbidden call.
 */
final class CallTransform implements CodeTransform {
  private static final ClassDesc METER = ClassDesc.of(Meter.class.getName());
  private static final MethodTypeDesc INT_TO_VOID = MethodTypeDesc.of(CD_void, CD_int);
  private static final int OBJECT_BYTES = 32;

  private final MethodReference caller;
  private final ClassHierarchy hierarchy;
  private final JdkSubstitutions substitutions;
  private final MethodReferenceBridges bridges;
  private final boolean isCompact;
  private boolean followsConstant;

  /** With {@code isCompact}, JDK calls and allocations of a constant size are not charged. */
  CallTransform(
      MethodReference caller,
      ClassHierarchy hierarchy,
      JdkSubstitutions substitutions,
      MethodReferenceBridges bridges,
      boolean isCompact) {
    this.isCompact = isCompact;
    this.caller = caller;
    this.hierarchy = hierarchy;
    this.substitutions = substitutions;
    this.bridges = bridges;
  }

  /** Returns false if a call of {@code method} is emitted unchanged. */
  boolean isRewritten(MethodReference method) {
    return hierarchy
        .findJdkMethod(method)
        .filter(
            callee ->
                JdkCallEmitter.isCharged(callee)
                    || substitutions.findSubstitution(callee).isPresent())
        .isPresent();
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    for (MethodReference callee : MethodReference.findCallees(element)) {
      if (!substitutions.isAvailable(hierarchy.findJdkMethod(callee).orElse(callee))) {
        code.loadConstant(caller.describeCall(callee))
            .invokestatic(METER, "abortCall", MethodTypeDesc.of(CD_void, CD_String))
            .with(element);
        return;
      }
    }
    switch (element) {
      case InvokeInstruction call -> emitCall(code, call);
      case InvokeDynamicInstruction call -> emitDynamicCall(code, call);
      case FieldInstruction field -> substitutions.emitFieldConversion(code.with(field), field);
      default -> {
        if (!isCompact || !(followsConstant || element instanceof NewObjectInstruction)) {
          emitAllocationCharge(code, element);
        }
        if (element instanceof NewObjectInstruction allocation) {
          code.new_(substitutions.replaceClass(allocation.className().asSymbol()));
        } else {
          code.with(element);
        }
      }
    }
    if (element instanceof Instruction) {
      followsConstant = element instanceof ConstantInstruction;
    }
  }

  private void emitCall(CodeBuilder code, InvokeInstruction call) {
    if (LibraryCacheCalls.tryEmitCall(code, caller, call)) {
      return;
    }
    MethodReference named = MethodReference.of(call);
    MethodReference callee = hierarchy.findJdkMethod(named).orElse(named);
    Substitution substitution = substitutions.findSubstitution(callee).orElse(CodeBuilder::with);
    if (!isCompact && isRewritten(named)) {
      // The block releases the local variables that hold the operands.
      code.block(block -> new JdkCallEmitter(block, call, callee).emitCall(substitution));
    } else {
      substitution.emit(code, call);
    }
  }

  private void emitDynamicCall(CodeBuilder code, InvokeDynamicInstruction call) {
    switch (call.bootstrapMethod().owner().displayName()) {
      case "LambdaMetafactory" -> code.invokedynamic(bridges.redirectLambda(call, this));
      case "StringConcatFactory" -> JdkCallEmitter.emitResultCharge(code.with(call));
      case "ObjectMethods" -> {
        emitRecordCharges(code, call);
        code.with(call);
      }
      default -> code.with(call);
    }
  }

  /** A record's generated equals, hashCode and toString read each of its components. */
  private static void emitRecordCharges(CodeBuilder code, InvokeDynamicInstruction call) {
    for (ConstantDesc argument : call.bootstrapArgs()) {
      if (argument instanceof DirectMethodHandleDesc getter
          && !getter.invocationType().returnType().isPrimitive()
          && !getter.invocationType().returnType().isArray()) {
        code.aload(code.receiverSlot())
            .getfield(getter.owner(), getter.methodName(), getter.invocationType().returnType())
            .invokestatic(JdkCallEmitter.CALL_METER, "chargeScan", JdkCallEmitter.OBJECT_TO_VOID);
      }
    }
  }

  private static void emitAllocationCharge(CodeBuilder code, CodeElement element) {
    switch (element) {
      case NewObjectInstruction _ ->
          code.loadConstant(OBJECT_BYTES).invokestatic(METER, "chargeAllocation", INT_TO_VOID);
      case NewPrimitiveArrayInstruction array -> emitArrayCharge(code, array.typeKind());
      case NewReferenceArrayInstruction _ -> emitArrayCharge(code, TypeKind.REFERENCE);
      case NewMultiArrayInstruction array -> emitMultiArrayCharge(code, array);
      default -> {}
    }
  }

  /** Expects the array length on top of the operand stack, and leaves it there. */
  private static void emitArrayCharge(CodeBuilder code, TypeKind elementKind) {
    code.dup()
        .loadConstant(OperandSizes.getSizeBytes(elementKind))
        .invokestatic(METER, "chargeArray", MethodTypeDesc.of(CD_void, CD_int, CD_int));
  }

  private static void emitMultiArrayCharge(CodeBuilder code, NewMultiArrayInstruction array) {
    ClassDesc elementType = array.arrayType().asSymbol();
    List<Integer> innermostFirstSlots = new ArrayList<>();
    for (int index = 0; index < array.dimensions(); index++) {
      innermostFirstSlots.add(code.allocateLocal(TypeKind.INT));
      code.istore(innermostFirstSlots.getLast());
      elementType = elementType.componentType();
    }
    code.loadConstant(OperandSizes.getSizeBytes(TypeKind.from(elementType)));
    for (int slot : innermostFirstSlots) {
      code.iload(slot)
          .invokestatic(METER, "getArrayBytes", MethodTypeDesc.of(CD_int, CD_int, CD_int));
    }
    code.invokestatic(METER, "chargeAllocation", INT_TO_VOID);
    innermostFirstSlots.reversed().forEach(code::iload);
  }
}
