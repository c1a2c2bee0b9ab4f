package io.bumpless.engine.loader.instrument;

import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.Objects.requireNonNull;

import io.bumpless.engine.loader.bytecode.ControlFlow;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.support.ClassInitializers;
import io.bumpless.engine.loader.support.Meter;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes one method count its call depth and loop iterations, then applies a {@link CallTransform}.
 *
 * <p>Loops count down in a local variable, which is charged to the {@link Meter} when the method
 * exits. A loop therefore gains no store and no call, only a comparison that the JIT compiler can
 * hoist like an array bounds check. See journal/execution-budget.md.
 */
final class MeteringTransform implements CodeTransform {
  private static final ClassDesc METER = ClassDesc.of(Meter.class.getName());
  private static final MethodTypeDesc RETURNS_INT = MethodTypeDesc.of(CD_int);
  private static final MethodTypeDesc RETURNS_ERROR =
      MethodTypeDesc.of(ClassDesc.of(Error.class.getName()));
  private static final MethodTypeDesc INT_TO_VOID = MethodTypeDesc.of(CD_void, CD_int);

  private final CallTransform callTransform;
  private final boolean isInitializer;
  private final boolean hasOwnBudget;
  private final boolean hasHandlers;
  private final boolean hasLocalCounter;
  private final ControlFlow controlFlow = new ControlFlow();
  private final Map<Label, Label> trampolinesByHandler = new LinkedHashMap<>();

  private final Set<Label> monitorHandlers;
  private final Map<Label, CountedLoop> countedLoops;

  private @Nullable Label bodyStart;
  private @Nullable Label countedLoopStart;
  private int meterSlot;
  private int depthSlot;
  private int initialCounterSlot;
  private int counterSlot;

  /** A method that {@code fillsCache} has its own budget, as a class initializer has. */
  MeteringTransform(
      MethodReference method, CodeModel code, CallTransform callTransform, boolean fillsCache) {
    this.callTransform = callTransform;
    isInitializer = method.name().equals(ConstantDescs.CLASS_INIT_NAME);
    hasOwnBudget = isInitializer || fillsCache;
    hasHandlers = !code.exceptionHandlers().isEmpty();
    // A local counter needs a handler around the body, which the verifier forbids in a constructor.
    hasLocalCounter = ControlFlow.hasLoop(code) && !method.isConstructor();
    monitorHandlers = ControlFlow.findMonitorHandlers(code);
    countedLoops = hasLocalCounter ? CountedLoop.findAll(code) : Map.of();
  }

  @Override
  public void atStart(CodeBuilder code) {
    meterSlot = code.allocateLocal(TypeKind.REFERENCE);
    code.invokestatic(
            METER, hasOwnBudget ? "enterInitializer" : "enterMethod", MethodTypeDesc.of(METER))
        .astore(meterSlot);
    if (hasHandlers) {
      depthSlot = code.allocateLocal(TypeKind.INT);
      code.aload(meterSlot).invokevirtual(METER, "getCallDepth", RETURNS_INT).istore(depthSlot);
    }
    if (hasLocalCounter) {
      initialCounterSlot = code.allocateLocal(TypeKind.INT);
      counterSlot = code.allocateLocal(TypeKind.INT);
      code.aload(meterSlot)
          .invokevirtual(METER, "getRemainingIterations", RETURNS_INT)
          .dup()
          .istore(initialCounterSlot)
          .istore(counterSlot);
    }
    bodyStart = code.newBoundLabel();
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    // Without its handler, a held lock turns an abort into an IllegalMonitorStateException.
    if (element instanceof ExceptionCatch entry && !monitorHandlers.contains(entry.handler())) {
      Label trampoline =
          trampolinesByHandler.computeIfAbsent(entry.handler(), _ -> code.newLabel());
      code.exceptionCatch(entry.tryStart(), entry.tryEnd(), trampoline, entry.catchType());
      return;
    }
    if (controlFlow.visitElement(element)) {
      // A counted loop's exit branch is also backward if it continues an enclosing loop.
      if (countedLoopStart != null
          && element instanceof BranchInstruction branch
          && branch.opcode() == Opcode.GOTO) {
        code.goto_(countedLoopStart);
        countedLoopStart = null;
        return;
      }
      emitIteration(code);
    } else if (element instanceof ReturnInstruction) {
      if (isInitializer) {
        MethodReference.emitStaticCall(code, ClassInitializers.class, "reportCompletion");
      }
      emitExit(code, "exitMethod");
    }
    callTransform.accept(code, element);
    if (element instanceof LabelTarget target && countedLoops.containsKey(target.label())) {
      emitCountedLoopEntry(code, countedLoops.get(target.label()));
    }
  }

  @Override
  public void atEnd(CodeBuilder code) {
    // Trampolines lie outside the method's own try ranges, so no handler sees what they rethrow.
    trampolinesByHandler.forEach(
        (handler, trampoline) ->
            code.labelBinding(trampoline)
                .dup()
                .aload(meterSlot)
                .swap()
                .iload(depthSlot)
                .invokevirtual(
                    METER, "enterHandler", MethodTypeDesc.of(CD_void, CD_Throwable, CD_int))
                .goto_(handler));
    if (hasLocalCounter || hasOwnBudget) {
      Label bodyEnd = code.newBoundLabel();
      code.exceptionCatchAll(requireNonNull(bodyStart), bodyEnd, bodyEnd);
      emitExit(code, "unwindMethod");
      if (isInitializer) {
        MethodReference.emitStaticCall(code, ClassInitializers.class, "reportFailure");
      }
      code.athrow();
    }
  }

  private void emitIteration(CodeBuilder code) {
    if (!hasLocalCounter) {
      code.aload(meterSlot).iconst_1().invokevirtual(METER, "chargeIterations", INT_TO_VOID);
      return;
    }
    code.iinc(counterSlot, -1).iload(counterSlot);
    emitSignCheck(code, code.newLabel());
  }

  /** Emits no call, which would make the baseline compiler spill the enclosing loop's registers. */
  private void emitCountedLoopEntry(CodeBuilder code, CountedLoop loop) {
    countedLoopStart = code.newLabel();
    loop.operands().forEach(code);
    code.if_icmpge(countedLoopStart);
    loop.operands().forEach(code);
    // The iteration count is negative if it overflows, and the counter if it is exhausted.
    code.swap().isub().dup().iload(counterSlot).swap().isub().dup().istore(counterSlot).ior();
    emitSignCheck(code, countedLoopStart);
  }

  /** Aborts if the top of the operand stack is negative, and then binds {@code withinBudget}. */
  private void emitSignCheck(CodeBuilder code, Label withinBudget) {
    code.ifge(withinBudget)
        .aload(meterSlot)
        .invokevirtual(METER, "createIterationError", RETURNS_ERROR)
        .athrow()
        .labelBinding(withinBudget);
  }

  private void emitExit(CodeBuilder code, String meterMethodName) {
    code.aload(meterSlot);
    if (hasOwnBudget) {
      code.invokevirtual(METER, "exitInitializer", ConstantDescs.MTD_void);
      return;
    }
    if (hasLocalCounter) {
      code.iload(initialCounterSlot).iload(counterSlot).isub();
    } else {
      code.iconst_0();
    }
    code.invokevirtual(METER, meterMethodName, INT_TO_VOID);
  }
}
