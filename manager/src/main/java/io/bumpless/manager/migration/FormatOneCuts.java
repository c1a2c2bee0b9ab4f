package io.bumpless.manager.migration;

import io.bumpless.manager.maintenance.Evidence;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.protocol.TransferMessage;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;

/** Completes a cut of log format 1, which has no digests. Only the workers know them. */
public final class FormatOneCuts {
  private FormatOneCuts() {}

  /** Two equal copies name the digest, or else all the copies that are left. */
  public static void recordDigest(
      Evidence evidence, DeployedComponent component, Resolution resolution) {
    TransferMessage.Selector image = evidence.layout.findBaseImage(component);
    if (image == null
        || image.streamId() != component.streamId()
        || image.digest() != null
        || !evidence.hasBaseImage(component)) {
      return;
    }
    Collection<Integer> digests =
        evidence.snapshots.getDigests(component.streamId(), component.cutTick()).values();
    int digest =
        Collections.max(
            digests, Comparator.comparingInt(each -> Collections.frequency(digests, each)));
    if (Collections.frequency(digests, digest) > 1
        || component.hosting().getHolders().stream().allMatch(evidence::isCurrentOrLost)) {
      resolution.updateTrust(component, trust -> trust.withCutDigest(digest));
      resolution.describe(
          Resolution.Kind.CUT_DIGEST_RECORDED,
          "recorded the digests of the snapshots of %s",
          component.spec().name());
    }
  }
}
