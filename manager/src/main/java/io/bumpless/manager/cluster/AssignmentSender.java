package io.bumpless.manager.cluster;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.runtime.Environment;
import java.util.Arrays;

/** Sends one node its assignment, and repeats it with a back-off until the node reports it. */
final class AssignmentSender {
  private static final long MIN_RESEND_INTERVAL_NS = 500_000_000;
  private static final long MAX_RESEND_INTERVAL_NS = 2_000_000_000;
  private static final long DECODING_NS_PER_BYTE = 100;

  /** About one young collection. The rest of the work is off the node's event loop. */
  private static final long MAX_DECODING_TIME_NS = 15_000_000;

  private final Environment environment;
  private final Topology.Node node;
  private byte[] assignment = new byte[0];
  private long version;
  private long reportedVersion;
  private long nextSendNs;
  private long resendIntervalNs;

  AssignmentSender(Environment environment, Topology.Node node) {
    this.environment = environment;
    this.node = node;
  }

  /** Takes the node's part of {@code layout}. Returns true if it differs from the previous one. */
  boolean updateAssignment(Layout layout) {
    byte[] updated = layout.getAssignment(node.name());
    if (Arrays.equals(updated, assignment)) {
      return false;
    }
    assignment = updated;
    version = layout.getDesired().version();
    nextSendNs = 0;
    resendIntervalNs = MIN_RESEND_INTERVAL_NS;
    return true;
  }

  /** Returns roughly how long the node's decoding of its assignment delays its cycles. */
  long getDecodingTimeNs() {
    return Math.min(MAX_DECODING_TIME_NS, DECODING_NS_PER_BYTE * assignment.length);
  }

  /** Sends the new assignment after {@code delayNs}, and not before. */
  void sendAfter(long delayNs) {
    if (delayNs <= 0) {
      sendIfDue();
    } else {
      nextSendNs = environment.clock().getMonotonicNs() + delayNs;
      environment.scheduler().schedule(delayNs, this::sendIfDue);
    }
  }

  void setReportedVersion(long newVersion) {
    reportedVersion = newVersion;
  }

  boolean isAcknowledged() {
    return reportedVersion >= version;
  }

  void sendIfDue() {
    long nowNs = environment.clock().getMonotonicNs();
    if (!isAcknowledged() && nowNs >= nextSendNs) {
      nextSendNs = nowNs + resendIntervalNs;
      resendIntervalNs = Math.min(2 * resendIntervalNs, MAX_RESEND_INTERVAL_NS);
      environment
          .transport()
          .send(
              node.name(),
              node.role() == NodeRole.WORKER
                  ? new WorkerCommand.Assign(version, assignment)
                  : new GatewayCommand.Assign(version, assignment));
    }
  }
}
