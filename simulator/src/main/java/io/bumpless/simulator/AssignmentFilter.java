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
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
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
  /** Two leaders can build on different assignments of one node. */
  private static final int MAX_RETAINED_COUNT = 8;

  private record Sent(long version, long digest, Map<EntryKey, AssignmentEntry> entries) {
    boolean isForWorker() {
      return entries.containsKey(EntryKey.Kind.WORKER_SETTINGS.createKey(0));
    }

    <T> T buildAssignment(Assembler<T> assembler) {
      assembler.applyEdits(AssignmentEdits.ofEntries(entries.values()), true);
      return assembler.buildAssignment();
    }
  }

  private final Map<String, Deque<Sent>> sentByNode = new TreeMap<>();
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
            retained.stream()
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
    Deque<Sent> retained = sentByNode.computeIfAbsent(receiver, _ -> new ArrayDeque<>());
    Optional<Sent> base =
        retained.stream().filter(sent -> sent.digest() == update.baseDigest()).findFirst();
    if (!update.isComplete() && base.isEmpty()) {
      return true;
    }
    Map<EntryKey, AssignmentEntry> entries =
        new HashMap<>(update.isComplete() ? Map.of() : base.orElseThrow().entries());
    AssignmentEdits.decode(update.edits()).applyTo(entries);
    Sent sent = new Sent(update.version(), update.digest(), entries);
    retained.removeIf(other -> other.digest() == sent.digest());
    retained.addFirst(sent);
    if (retained.size() > MAX_RETAINED_COUNT) {
      retained.removeLast();
    }
    if (isEnabled.getAsBoolean()) {
      (sent.isForWorker() ? workerObserver : gatewayObserver).accept(receiver, sent);
    }
    return true;
  }
}
