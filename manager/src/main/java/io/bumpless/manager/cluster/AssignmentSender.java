package io.bumpless.manager.cluster;

import io.bumpless.manager.assignment.AssignmentDelta;
import io.bumpless.protocol.AssignmentMessage.Update;
import io.bumpless.protocol.assignment.AssignmentEdits;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.Transport.TrafficClass;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Sends one node each change of its assignment, and the whole assignment only if the node lacks the
 * base of a change. Nothing is repeated after a timeout. A probe follows on the same connection
 * instead, so it never overtakes what is still arriving.
 */
final class AssignmentSender {
  private static final long MIN_PROBE_INTERVAL_NS = 500_000_000;
  private static final long MAX_PROBE_INTERVAL_NS = 2_000_000_000;

  /** On a slow link, a larger update would delay the polls until the node counted as down. */
  private static final int MAX_CYCLE_UPDATE_BYTES = 32 << 10;

  private static final byte[] NO_EDITS = AssignmentEdits.ofEntries(List.of()).encode();

  private enum State {
    /** The node has not been sent the newest version. */
    BEHIND,
    /** The whole assignment is being encoded, and will include every change until then. */
    ENCODING,
    /** The node has the newest version, or it is on its way. */
    STREAMING
  }

  private final LongSupplier clockNs;
  private final Transport transport;
  private final String node;
  private final Consumer<Consumer<byte[]>> encoder;
  private State state = State.BEHIND;
  private long version;
  private long digest;

  /** The last version that has changed more than cuts and checkpoint schedules. */
  private long planVersion;

  /** The last version that was sent as bulk traffic. */
  private long bulkVersion;

  private long reportedVersion;
  private int attempt;
  private long nextProbeNs;
  private long probeIntervalNs;

  /** {@code encoder} passes on the whole assignment, in order with the deltas. */
  AssignmentSender(
      LongSupplier clockNs, Transport transport, String node, Consumer<Consumer<byte[]>> encoder) {
    this.clockNs = clockNs;
    this.transport = transport;
    this.node = node;
    this.encoder = encoder;
  }

  /** Takes the change to {@code newVersion}, and passes it on if the node {@code isUp}. */
  void addDelta(long newVersion, AssignmentDelta delta, boolean isUp) {
    version = newVersion;
    digest = delta.digest();
    planVersion = delta.changesPlans() ? version : planVersion;
    if (state == State.STREAMING && isUp) {
      sendEdits(delta.baseDigest(), delta.edits());
    } else if (state == State.STREAMING) {
      state = State.BEHIND;
    } else if (isUp) {
      sendIfDue();
    }
  }

  void setReportedVersion(long newVersion) {
    reportedVersion = newVersion;
  }

  /** Returns true if the node follows the newest assignment, but perhaps not the newest cut. */
  boolean isAcknowledged() {
    return reportedVersion >= planVersion;
  }

  /** Call it whenever the node has answered. */
  void sendIfDue() {
    if (state == State.ENCODING || version == 0) {
      return;
    }
    if (reportedVersion >= version) {
      state = State.STREAMING;
    } else if (state == State.BEHIND && reportedVersion == 0) {
      sendWholeAssignment();
    } else if (state == State.BEHIND) {
      sendEdits(digest, NO_EDITS);
    } else if (clockNs.getAsLong() >= nextProbeNs) {
      probeIntervalNs = Math.min(2 * probeIntervalNs, MAX_PROBE_INTERVAL_NS);
      sendUpdate(digest, NO_EDITS);
    }
  }

  /** The answers to updates from before the last whole assignment are outdated. */
  void handleMissingBase(int answeredAttempt) {
    if (state != State.ENCODING && answeredAttempt == attempt && version != 0) {
      sendWholeAssignment();
    }
  }

  private void sendWholeAssignment() {
    state = State.ENCODING;
    encoder.accept(
        edits -> {
          attempt++;
          sendEdits(Update.EMPTY_DIGEST, edits);
        });
  }

  private void sendEdits(long baseDigest, byte[] edits) {
    state = State.STREAMING;
    bulkVersion = edits.length > MAX_CYCLE_UPDATE_BYTES ? version : bulkVersion;
    probeIntervalNs = MIN_PROBE_INTERVAL_NS;
    sendUpdate(baseDigest, edits);
  }

  private void sendUpdate(long baseDigest, byte[] edits) {
    nextProbeNs = clockNs.getAsLong() + probeIntervalNs;
    transport.send(
        node,
        reportedVersion < bulkVersion ? TrafficClass.BULK : TrafficClass.CYCLE,
        new Update(version, attempt, baseDigest, digest, edits));
  }
}
