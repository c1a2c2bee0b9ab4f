package io.bumpless.protocol;

import io.bumpless.model.Timing;
import java.util.List;

/** From a manager to a gateway. */
public sealed interface GatewayCommand extends Message {

  /**
   * Asks for a {@link GatewayReport.Status}. {@code isPauseMasked} is false while any gateway is
   * down or recovering.
   *
   * @param referenceUnixUs the leader's wall clock
   */
  record Poll(long sequence, boolean isPauseMasked, long referenceUnixUs)
      implements GatewayCommand {
    public Poll(long sequence, boolean isPauseMasked) {
      this(sequence, isPauseMasked, 0);
    }
  }

  /**
   * Asks the deciding group for an attempt to activate a committed epoch. The manager repeats it
   * until the epoch is applied; it has no effect during an attempt or after a go.
   *
   * @param earlierEpochs the lower committed epochs of the same groups that are not applied,
   *     ascending. Those that have no go yet activate at the same tick
   * @param scopeGroupIds the groups that switch, the deciding group included
   * @param minimumTick the earliest activation tick, after that of the previous epoch
   */
  record Activate(
      long epoch,
      List<Long> earlierEpochs,
      int decidingGroupId,
      int[] scopeGroupIds,
      long minimumTick)
      implements GatewayCommand {}

  /** An operator vouches that the process {@code incarnation} has started on a current disk. */
  record TrustDisk(long incarnation) implements GatewayCommand {}

  /** The answer to a {@link GatewayReport.LocateOutputs}. */
  record OutputLocations(
      Timing timing, List<OutputLocation> locations, List<String> unknownComponents)
      implements GatewayCommand {}

  /** The stream of a running component, which is the only one that {@code route} lists. */
  record OutputLocation(String component, String payloadType, StreamRoute route) {}

  /**
   * Asks for a {@link GatewayReport.SignalOutcome} of each of {@code offers}, once it is decided.
   */
  record OfferSignal(byte[] payload, List<SignalOffer> offers) implements GatewayCommand {}
}
