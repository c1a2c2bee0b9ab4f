package io.bumpless.cli.operator;

import io.bumpless.protocol.api.ApiException;
import java.io.IOException;
import java.util.Optional;

/**
 * Recognizes a command that is run again with its id. It needs no new plan, which the first run or
 * later changes may have altered.
 */
final class Repetition {
  /** A request to the managers. */
  @FunctionalInterface
  interface Call<T> {
    T send() throws IOException;
  }

  private Repetition() {}

  /**
   * Returns true if {@code lookup} finds the id, and the managers accept {@code submission} as a
   * repetition.
   */
  static boolean isAccepted(Call<?> lookup, Call<?> submission) throws IOException {
    return trySend(lookup, ApiException.Code.NOT_FOUND).isPresent()
        && trySend(submission, ApiException.Code.CONFLICT).isPresent();
  }

  /** Returns the response, or nothing after the error {@code expectedCode}. */
  static <T> Optional<T> trySend(Call<T> call, ApiException.Code expectedCode) throws IOException {
    try {
      return Optional.of(call.send());
    } catch (ApiException e) {
      if (e.getCode() != expectedCode) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
