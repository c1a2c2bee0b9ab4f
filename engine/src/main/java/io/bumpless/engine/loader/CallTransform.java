package io.bumpless.engine.loader;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites single instructions: charges allocations before they happen, redirects {@link Math} to
 * {@link StrictMath}, and aborts before a forbidden call.
 */
final class CallTransform implements CodeTransform {
  private static final ClassDesc METER = ClassDesc.ofInternalName(CallPolicy.METER);
  private static final ClassDesc STRICT_MATH = ClassDesc.of(StrictMath.class.getName());
  private static final MethodTypeDesc INT_TO_VOID = MethodTypeDesc.of(CD_void, CD_int);

  private final MethodReference caller;

  CallTransform(MethodReference caller) {
    this.caller = caller;
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    for (MethodReference callee : MethodReference.findCallees(element)) {
      if (callee.isForbidden()) {
        code.loadConstant(caller.describeViolation("calls " + callee))
            .invokestatic(METER, "abortCall", MethodTypeDesc.of(CD_void, CD_String));
      }
    }
    emitCharge(code, element);
    switch (element) {
      case InvokeInstruction call
          when CallPolicy.isInexactMath(call.owner().asInternalName(), call.name().stringValue()) ->
          code.invokestatic(STRICT_MATH, call.name().stringValue(), call.typeSymbol());
      case InvokeDynamicInstruction call -> code.invokedynamic(redirectMath(call));
      default -> code.with(element);
    }
  }

  private static void emitCharge(CodeBuilder code, CodeElement element) {
    switch (element) {
      case NewObjectInstruction _ -> emitFixedCharge(code, CallCosts.OBJECT_BYTES);
      case NewPrimitiveArrayInstruction array ->
          emitArrayCharge(code, CallCosts.getElementBytes(array.typeKind()));
      case NewReferenceArrayInstruction _ ->
          emitArrayCharge(code, CallCosts.getElementBytes(TypeKind.REFERENCE));
      case NewMultiArrayInstruction array -> emitMultiArrayCharge(code, array);
      case InvokeInstruction call when CallCosts.isArrayCopy(call) ->
          code.dup().invokestatic(METER, "chargeCopy", INT_TO_VOID);
      case InvokeInstruction call when CallCosts.isCollectionInsertion(call) ->
          emitFixedCharge(code, CallCosts.COLLECTION_ENTRY_BYTES);
      case InvokeInstruction call when CallCosts.getBytesPerLastArgument(call) > 0 ->
          emitArrayCharge(code, CallCosts.getBytesPerLastArgument(call));
      default -> {}
    }
  }

  private static void emitFixedCharge(CodeBuilder code, int sizeBytes) {
    code.loadConstant(sizeBytes).invokestatic(METER, "chargeAllocation", INT_TO_VOID);
  }

  /** Expects the array length on top of the operand stack, and leaves it there. */
  private static void emitArrayCharge(CodeBuilder code, int elementBytes) {
    code.dup()
        .loadConstant(elementBytes)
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
    code.loadConstant(CallCosts.getElementBytes(TypeKind.from(elementType)));
    for (int slot : innermostFirstSlots) {
      code.iload(slot)
          .invokestatic(METER, "getArrayBytes", MethodTypeDesc.of(CD_int, CD_int, CD_int));
    }
    code.invokestatic(METER, "chargeAllocation", INT_TO_VOID);
    innermostFirstSlots.reversed().forEach(code::iload);
  }

  /** Redirects method references, such as {@code Math::sin}. */
  private static DynamicCallSiteDesc redirectMath(InvokeDynamicInstruction call) {
    ConstantDesc[] arguments = call.bootstrapArgs().toArray(new ConstantDesc[0]);
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index] instanceof DirectMethodHandleDesc handle
          && CallPolicy.isInexactMath(MethodReference.of(handle).owner(), handle.methodName())) {
        arguments[index] =
            MethodHandleDesc.of(
                handle.kind(), STRICT_MATH, handle.methodName(), handle.lookupDescriptor());
      }
    }
    return DynamicCallSiteDesc.of(
        call.bootstrapMethod(), call.name().stringValue(), call.typeSymbol(), arguments);
  }
}
