package io.bumpless.manager.migration;

import io.bumpless.manager.maintenance.ReportIndex;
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
      ReportIndex reports, DeployedComponent component, Resolution resolution) {
    TransferMessage.Selector snapshot = reports.layout.findBaseSnapshot(component);
    if (snapshot == null
        || snapshot.streamId() != component.streamId()
        || snapshot.digest() != null
        || !reports.hasBaseSnapshot(component)) {
      return;
    }
    Collection<Integer> digests =
        reports.snapshots.getDigests(component.streamId(), component.cutTick()).values();
    int digest =
        Collections.max(
            digests, Comparator.comparingInt(each -> Collections.frequency(digests, each)));
    if (Collections.frequency(digests, digest) > 1
        || component.hosting().getHolders().stream().allMatch(reports::isCurrentOrLost)) {
      resolution.updateTrust(component, trust -> trust.withCutDigest(digest));
      resolution.describe(
          Resolution.Kind.CUT_DIGEST_RECORDED,
          "recorded the digests of the snapshots of %s",
          component.spec().name());
    }
  }
}
