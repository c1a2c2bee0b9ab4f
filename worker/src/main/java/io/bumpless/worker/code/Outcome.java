package io.bumpless.worker.code;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.loader.CodeRefusedException;
import io.bumpless.engine.loader.support.HeapGuard;
import java.util.function.Supplier;

/**
 * The result of running a component's code outside a step: a value, or a reason for the operator.
 */
public sealed interface Outcome<T> {

  /** The code returned {@code value}. */
  record Success<T>(T value) implements Outcome<T> {}

  /** The code was refused, threw or exhausted its budget. */
  record Failure<T>(String reason) implements Outcome<T> {}

  static <T> Outcome<T> capture(Supplier<T> call) {
    try {
      return new Success<>(HeapGuard.callGuarded(call));
    } catch (ComponentException | CodeRefusedException e) {
      return new Failure<>(String.valueOf(e.getMessage()));
    } catch (VirtualMachineError e) {
      // It would otherwise stop every host of a new version at once.
      return new Failure<>(e.toString());
    }
  }
}
