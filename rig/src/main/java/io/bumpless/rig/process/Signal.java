package io.bumpless.rig.process;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandleProxies;
import java.util.function.IntBinaryOperator;

/** The Linux signals that {@link Process} cannot send. */
enum Signal {
  CONTINUE(18),
  STOP(19);

  private static final IntBinaryOperator KILL = linkKill();

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  /** Sends this signal to {@code process}, unless it has exited. */
  void sendTo(Process process) {
    if (process.isAlive()
        && KILL.applyAsInt(Math.toIntExact(process.pid()), number) != 0
        && process.toHandle().isAlive()) {
      throw new IllegalStateException("cannot send signal " + number + " to pid=" + process.pid());
    }
  }

  @SuppressWarnings("restricted")
  private static IntBinaryOperator linkKill() {
    Linker linker = Linker.nativeLinker();
    FunctionDescriptor type =
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
    return MethodHandleProxies.asInterfaceInstance(
        IntBinaryOperator.class,
        linker.downcallHandle(linker.defaultLookup().findOrThrow("kill"), type));
  }
}
