package io.bumpless.simulator;

import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.assignment.Assembler;
import io.bumpless.protocol.assignment.AssignmentEdits;
import io.bumpless.protocol.assignment.AssignmentEntry;
import io.bumpless.protocol.assignment.EntryKey;
import io.bumpless.protocol.assignment.GatewayAssembler;
import io.bumpless.protocol.assignment.WorkerAssembler;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Shows, for each update that a manager sends, the whole assignment that results from it. It drops
 * nothing, and must see the updates from the first network on.
 */
final class AssignmentFilter implements SimulatedNetwork.Filter {
  private record Sent(long version, Map<EntryKey, AssignmentEntry> entries) {
    boolean isForWorker() {
      return entries.containsKey(EntryKey.Kind.WORKER_SETTINGS.createKey(0));
    }

    <T> T buildAssignment(Assembler<T> assembler) {
      assembler.applyEdits(AssignmentEdits.ofEntries(entries.values()), true);
      return assembler.buildAssignment();
    }
  }

  /** By digest. An update can build on any earlier one, which a node may have on an old disk. */
  private final Map<String, Map<Long, Sent>> sentByNode = new TreeMap<>();

  private final BooleanSupplier isEnabled;
  private BiConsumer<String, Sent> workerObserver = (_, _) -> {};
  private BiConsumer<String, Sent> gatewayObserver = (_, _) -> {};

  AssignmentFilter() {
    this(() -> true);
  }

  /** Shows nothing while {@code isEnabled} is false. */
  AssignmentFilter(BooleanSupplier isEnabled) {
    this.isEnabled = isEnabled;
  }

  AssignmentFilter observeWorkers(BiConsumer<String, WorkerAssignment> observer) {
    workerObserver =
        (worker, sent) -> observer.accept(worker, sent.buildAssignment(new WorkerAssembler()));
    return this;
  }

  AssignmentFilter observeGateways(BiConsumer<String, GatewayAssignment> observer) {
    gatewayObserver =
        (gateway, sent) -> observer.accept(gateway, sent.buildAssignment(new GatewayAssembler()));
    return this;
  }

  /** Returns the newest assignment that was sent to each worker. */
  Map<String, WorkerAssignment> buildWorkerAssignments() {
    Map<String, WorkerAssignment> assignments = new TreeMap<>();
    sentByNode.forEach(
        (node, retained) ->
            retained.values().stream()
                .filter(Sent::isForWorker)
                .max(Comparator.comparingLong(Sent::version))
                .ifPresent(
                    sent -> assignments.put(node, sent.buildAssignment(new WorkerAssembler()))));
    return assignments;
  }

  @Override
  public boolean acceptMessage(String sender, String receiver, Message message) {
    if (!(message instanceof AssignmentMessage.Update update)) {
      return true;
    }
    Map<Long, Sent> retained = sentByNode.computeIfAbsent(receiver, _ -> new LinkedHashMap<>());
    Optional<Sent> base = Optional.ofNullable(retained.get(update.baseDigest()));
    if (!update.isComplete() && base.isEmpty()) {
      // The network has dropped the base before any filter, so the node cannot apply this either.
      return true;
    }
    Map<EntryKey, AssignmentEntry> entries =
        new HashMap<>(update.isComplete() ? Map.of() : base.orElseThrow().entries());
    AssignmentEdits.decode(update.edits()).applyTo(entries);
    Sent sent = new Sent(update.version(), entries);
    retained.merge(update.digest(), sent, (old, _) -> old.version() > sent.version() ? old : sent);
    if (isEnabled.getAsBoolean()) {
      (sent.isForWorker() ? workerObserver : gatewayObserver).accept(receiver, sent);
    }
    return true;
  }
}
