package io.bumpless.runtime.trace;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.TraceRequest;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Runs a node's role beside the {@link TraceService} that consumes its events. */
public final class TracedRole implements Role {
  private final Role role;
  private final WakeupProbe probe;
  private final TraceService service;

  /** Without an {@code archive}, only the events in the ring buffer can be queried. */
  public TracedRole(Role role, Environment environment, @Nullable TraceArchive archive) {
    this.role = role;
    probe = new WakeupProbe(environment);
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
      role.handleMessage(sender, message);
    }
  }

  @Override
  public boolean finishTurn() {
    boolean wasProbeDue = probe.recordDueProbes();
    boolean hasWork = role.finishTurn();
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
