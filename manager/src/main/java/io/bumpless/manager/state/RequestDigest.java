package io.bumpless.manager.state;

import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.RolloutRequest;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the repetition of a request, whose edits can differ once the network has changed.
 *
 * @param options the options that affect what the request does
 */
public record RequestDigest(String sourceSha256, String options) {
  /** Returns null for a request without a source hash, as in log format 2. */
  public static @Nullable RequestDigest of(ChangeRequest request) {
    return of(request, "");
  }

  public static @Nullable RequestDigest of(RolloutRequest request) {
    return of(
        request.change(),
        " wait_ms="
            + request.waitMs()
            + " wave_sizes="
            + request.waveSizes()
            + " first_regions="
            + request.firstRegions());
  }

  private static @Nullable RequestDigest of(ChangeRequest request, String rolloutOptions) {
    return request.sourceSha256() == null
        ? null
        : new RequestDigest(
            request.sourceSha256(),
            "hold=%s save_state=%s allows_unproven=%s auto_revert_ms=%s%s%s"
                .formatted(
                    request.hold(),
                    request.saveState(),
                    request.allowsUnproven(),
                    request.autoRevertMs(),
                    request.allowsInputLoss() ? " allows_input_loss=true" : "",
                    rolloutOptions));
  }

  /** Returns true if the request of {@code repeated} repeats that of {@code stored}. */
  public static boolean isRepetition(
      @Nullable RequestDigest stored, @Nullable RequestDigest repeated, boolean hasSameEdits) {
    if (stored == null || repeated == null) {
      return hasSameEdits;
    }
    return stored.options.equals(repeated.options)
        && (hasSameEdits || stored.sourceSha256.equals(repeated.sourceSha256));
  }
}
