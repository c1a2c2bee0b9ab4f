package io.bumpless.runtime.trace;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.TraceRequest;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Runs a node's role beside the {@link TraceService} that consumes its events. */
public final class TracedRole implements Role {
  /** No divisor of a usual period, so that the probes meet every point of a cycle. */
  private static final long PROBE_INTERVAL_NS = 47_000_000;

  /** No cycle waits for a manager, so its probes only drive the storing of its usage. */
  private static final long MANAGER_PROBE_INTERVAL_NS = 523_000_000;

  private final Role role;
  private final Tracer tracer;
  private final WakeupProbe probe;
  private final TraceService service;

  /** Without an {@code archive}, only the events in the ring buffer can be queried. */
  public TracedRole(
      Role role, NodeRole nodeRole, Environment environment, @Nullable TraceArchive archive) {
    this.role = role;
    tracer = environment.tracer();
    probe =
        new WakeupProbe(
            environment,
            nodeRole == NodeRole.MANAGER ? MANAGER_PROBE_INTERVAL_NS : PROBE_INTERVAL_NS);
    service = new TraceService(environment, archive);
  }

  @Override
  public void start() throws IOException {
    role.start();
    probe.start();
  }

  @Override
  public void handleMessage(String sender, Message message) {
    if (message instanceof TraceRequest request) {
      service.handleRequest(sender, request);
    } else {
      tracer.startBatch();
      role.handleMessage(sender, message);
      tracer.finishBatch();
    }
  }

  @Override
  public boolean finishTurn() {
    boolean wasProbeDue = probe.recordDueProbes();
    tracer.startBatch();
    boolean hasWork = role.finishTurn();
    tracer.finishBatch();
    if (probe.skipDueProbes() || wasProbeDue) {
      service.drainIfDue();
    }
    return hasWork;
  }

  @Override
  public boolean isWarm() {
    return role.isWarm();
  }

  @Override
  public boolean isPauseMasked() {
    return role.isPauseMasked();
  }
}
