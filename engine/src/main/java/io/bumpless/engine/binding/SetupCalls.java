package io.bumpless.engine.binding;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.sdk.ComponentType;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls into component code outside a step, which have no declared time. */
final class SetupCalls {
  private SetupCalls() {}

  /**
   * Returns the result of {@code call}, which runs the code of {@code callee} under a budget.
   *
   * @throws ComponentException if it fails, with a message that starts with {@code failurePrefix}
   */
  static <T> T callWithBudget(
      String failurePrefix, @Nullable ComponentType callee, Supplier<T> call) {
    try {
      return requireNonNull(
          ExecutionBudget.callWithOwnBudget(ExecutionBudget.SETUP_US, call),
          "the component returned null");
    } catch (Throwable e) {
      Failures.rethrowIfFatal(e, callee);
      throw Failures.toRefusal(failurePrefix, e);
    }
  }
}
