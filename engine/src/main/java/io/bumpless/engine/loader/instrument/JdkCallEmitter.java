package io.bumpless.engine.loader.instrument;

import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.support.CallMeter;
import io.bumpless.engine.loader.support.MeteredStreams;
import io.bumpless.engine.loader.support.MeteredText;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Emits one call into the JDK, with the charges of {@link CallCosts} around it. */
final class JdkCallEmitter {
  static final ClassDesc CALL_METER = ClassDesc.of(CallMeter.class.getName());
  static final MethodTypeDesc OBJECT_TO_VOID =
      MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_Object);

  private static final ClassDesc METERED_TEXT = ClassDesc.of(MeteredText.class.getName());
  private static final ClassDesc METERED_STREAMS = ClassDesc.of(MeteredStreams.class.getName());

  private static final ClassDesc CHAR_SEQUENCE = ClassDesc.of(CharSequence.class.getName());
  private static final String RESULT_OPERAND = "result";
  private static final Pattern STREAM_DESCRIPTOR =
      Pattern.compile("Ljava/util/stream/(Int|Long|Double)?Stream;$");

  private final CodeBuilder code;
  private final InvokeInstruction call;
  private final MethodReference callee;

  /** The local variable of each operand: the receiver at index 0, then the arguments. */
  private final int[] slots;

  private final TypeKind[] kinds;

  /** A constructor's receiver cannot be measured, and stays on the operand stack. */
  private final int firstIndex;

  /** {@code callee} differs from the method that {@code call} names if that one is inherited. */
  JdkCallEmitter(CodeBuilder code, InvokeInstruction call, MethodReference callee) {
    this.code = code;
    this.call = call;
    this.callee = callee;
    kinds =
        Stream.concat(
                Stream.of(TypeKind.REFERENCE),
                call.typeSymbol().parameterList().stream().map(TypeKind::from))
            .toArray(TypeKind[]::new);
    slots = new int[kinds.length];
    firstIndex = call.opcode() == Opcode.INVOKESTATIC || callee.isConstructor() ? 1 : 0;
  }

  /** Returns true if a call of {@code callee} has a charge, or a result that is charged later. */
  static boolean isCharged(MethodReference callee) {
    return !CallCosts.getCharges(callee).isEmpty() || returnsStream(callee);
  }

  /** Charges the allocation of the string or array on top of the operand stack. */
  static void emitResultCharge(CodeBuilder code) {
    code.dup().invokestatic(CALL_METER, "chargeDuplicate", OBJECT_TO_VOID);
  }

  void emitCall(Substitution substitution) {
    List<CallCosts.Charge> charges = CallCosts.getCharges(callee);
    if (!charges.isEmpty()) {
      storeOperands();
      emitCharges(charges, false);
      loadOperands();
    }
    substitution.emit(code, call);
    emitCharges(charges, true);
    ClassDesc result = call.typeSymbol().returnType();
    if (returnsStream(callee)) {
      code.invokestatic(METERED_STREAMS, "wrap", MethodTypeDesc.of(result, result));
    } else if (!charges.isEmpty() && (result.isArray() || result.equals(ConstantDescs.CD_String))) {
      emitResultCharge(code);
    }
  }

  private static boolean returnsStream(MethodReference method) {
    return STREAM_DESCRIPTOR.matcher(method.descriptor()).find();
  }

  private void storeOperands() {
    for (int index = kinds.length - 1; index >= firstIndex; index--) {
      slots[index] = code.allocateLocal(kinds[index]);
      code.storeLocal(kinds[index], slots[index]);
    }
  }

  private void loadOperands() {
    for (int index = firstIndex; index < kinds.length; index++) {
      code.loadLocal(kinds[index], slots[index]);
      if (index > 0
          && callee.owner().startsWith("java/util/regex/")
          && call.typeSymbol().parameterType(index - 1).equals(CHAR_SEQUENCE)) {
        code.invokestatic(METERED_TEXT, "wrap", MethodTypeDesc.of(CHAR_SEQUENCE, CHAR_SEQUENCE));
      }
    }
  }

  private void emitCharges(List<CallCosts.Charge> charges, boolean hasResult) {
    charges.stream()
        .filter(charge -> charge.operands().contains(RESULT_OPERAND) == hasResult)
        .forEach(charge -> emitCharge(charge, List.of()));
  }

  /** Emits {@code charge} once for each choice of the operands that follow {@code loads}. */
  private void emitCharge(CallCosts.Charge charge, List<Runnable> loads) {
    if (loads.size() == charge.operands().size()) {
      loads.forEach(Runnable::run);
      code.invokestatic(CALL_METER, charge.methodName(), charge.type());
      return;
    }
    for (Runnable load : selectOperands(charge.operands().get(loads.size()))) {
      emitCharge(charge, Stream.concat(loads.stream(), Stream.of(load)).toList());
    }
  }

  private List<Runnable> selectOperands(String selector) {
    if (selector.equals(RESULT_OPERAND)) {
      return List.of(code::dup);
    }
    if (selector.startsWith("#")) {
      return List.of(() -> code.loadConstant(Integer.parseInt(selector.substring(1))));
    }
    IntStream indexes = IntStream.range(firstIndex, kinds.length);
    return indexes
        .filter(
            index ->
                switch (selector) {
                  case "objects" -> kinds[index] == TypeKind.REFERENCE;
                  case "arguments" -> kinds[index] == TypeKind.REFERENCE && index > 0;
                  case "ints" -> kinds[index] == TypeKind.INT;
                  default -> index == Integer.parseInt(selector);
                })
        .<Runnable>mapToObj(index -> () -> code.loadLocal(kinds[index], slots[index]))
        .toList();
  }
}
