package io.bumpless.node;

import io.bumpless.gateway.delivery.log.FailedCommands;
import io.bumpless.gateway.sealing.SealLogEntry;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.LineageMessage;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.storage.AssignmentStore;
import io.bumpless.runtime.storage.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Starts a gateway on the data of an earlier release only once the managers have a leader. Before
 * that, they may ask for its last input and refuse the upgrade, and the earlier release then needs
 * its files unchanged.
 */
final class DeferredGateway implements Role {
  private final Role gateway;
  private final Environment environment;
  private long lastInputTick;
  private volatile boolean isStarted;

  DeferredGateway(Role gateway, Environment environment) {
    this.gateway = gateway;
    this.environment = environment;
  }

  @Override
  public void start() throws IOException {
    if (AssignmentStore.readOutdated(environment.storage(), FormatVersions.ASSIGNMENT - 1)
        .isEmpty()) {
      startGateway();
      return;
    }
    List<GroupRevision> revisions = LineageGuard.readUnownedRevisions(environment.storage());
    if (revisions.isEmpty()) {
      return;
    }
    // A group also seals delayed links, which continue without any input.
    Set<Integer> inputStreamIds =
        revisions.stream()
            .flatMap(revision -> revision.substations().stream())
            .map(SubstationPlan::inputStreamId)
            .collect(Collectors.toSet());
    WriteAheadLog.scanStoredEntries(
        environment.storage(),
        "seal",
        FormatVersions.SEAL_LOG,
        entry -> {
          SealRecord sealed = entry.decode(SealLogEntry.class).findArchivedRecord();
          if (sealed != null
              && Arrays.stream(sealed.streamIds()).anyMatch(inputStreamIds::contains)) {
            lastInputTick = Math.max(lastInputTick, sealed.tick());
          }
        });
  }

  @Override
  public void handleMessage(String sender, Message message) {
    try {
      if (message instanceof LineageMessage.QueryLastInput(long cutTick)) {
        environment.transport().send(sender, describeLastTicks(cutTick));
      } else if (isStarted) {
        gateway.handleMessage(sender, message);
      } else if (message instanceof GatewayCommand || message instanceof AssignmentMessage) {
        startGateway();
        gateway.handleMessage(sender, message);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean finishTurn() {
    return isStarted && gateway.finishTurn();
  }

  @Override
  public boolean isWarm() {
    return isStarted && gateway.isWarm();
  }

  @Override
  public boolean isPauseMasked() {
    return !isStarted || gateway.isPauseMasked();
  }

  private LineageMessage.LastInput describeLastTicks(long cutTick) throws IOException {
    return isStarted || lastInputTick <= cutTick
        ? new LineageMessage.LastInput(0, 0)
        : new LineageMessage.LastInput(
            lastInputTick, FailedCommands.findLastTick(environment.storage(), cutTick));
  }

  private void startGateway() throws IOException {
    gateway.start();
    isStarted = true;
  }
}
