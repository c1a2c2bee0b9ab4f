package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.ReplicatedLog;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What Raft guarantees to the managers, without its messages: one sequence of committed entries,
 * progress only with a majority, lost proposals, and leaders that learn late that they are deposed.
 */
final class ConsensusModel {
  private static final long HEARTBEAT_NS = 50_000_000;
  private static final long ELECTION_TIMEOUT_NS = 500_000_000;
  private static final long COMMIT_DELAY_NS = 3_000_000;
  private static final int SNAPSHOT_INTERVAL = 5;

  private final Simulation simulation;
  private final int managerCount;
  private final Predicate<String> isIsolated;
  private final List<byte[]> entries = new ArrayList<>();
  private final Map<String, Replica> replicas = new TreeMap<>();
  private @Nullable Replica leader;
  private long term;
  private int snapshotIndex;
  private byte[] snapshot = new byte[0];

  ConsensusModel(Simulation simulation, int managerCount, Predicate<String> isIsolated) {
    this.simulation = simulation;
    this.managerCount = managerCount;
    this.isIsolated = isIsolated;
  }

  /** Returns the log of a manager process that is starting. */
  ReplicatedLog createLog(Environment environment) {
    Replica replica = new Replica(environment);
    replicas.put(environment.nodeName(), replica);
    return replica;
  }

  private boolean hasMajority() {
    return replicas.values().stream()
            .filter(replica -> replica.wasHeardWithin(2 * HEARTBEAT_NS))
            .count()
        > managerCount / 2;
  }

  private final class Replica implements ReplicatedLog {
    private final Environment environment;
    private @Nullable StateMachine stateMachine;
    private long lastHeardNs = -ELECTION_TIMEOUT_NS;
    private int appliedIndex;
    private long knownTerm;

    Replica(Environment environment) {
      this.environment = environment;
    }

    @Override
    public void start(StateMachine stateMachine) {
      this.stateMachine = stateMachine;
      environment.scheduler().scheduleRepeating(HEARTBEAT_NS, this::synchronizeLog);
    }

    @Override
    public void propose(byte[] entry) {
      if (leader == this && !isIsolated.test(environment.nodeName()) && hasMajority()) {
        entries.add(entry);
        environment.scheduler().schedule(COMMIT_DELAY_NS, this::synchronizeLog);
      }
    }

    @Override
    public List<String> getActiveVoters() {
      return List.copyOf(
          replicas.values().stream()
              .filter(replica -> replica.wasHeardWithin(ELECTION_TIMEOUT_NS))
              .map(replica -> replica.environment.nodeName())
              .toList());
    }

    @Override
    public boolean hasLeaderLease() {
      return leader == this && wasHeardWithin(ELECTION_TIMEOUT_NS);
    }

    boolean wasHeardWithin(long durationNs) {
      return simulation.getNowNs() - lastHeardNs < durationNs;
    }

    private void synchronizeLog() {
      if (isIsolated.test(environment.nodeName())) {
        return;
      }
      lastHeardNs = simulation.getNowNs();
      if (!hasMajority()) {
        return;
      }
      if (leader == null || !leader.wasHeardWithin(ELECTION_TIMEOUT_NS)) {
        leader = this;
        term++;
      }
      StateMachine machine = requireNonNull(stateMachine);
      applyEntries(machine);
      if (knownTerm != term) {
        knownTerm = term;
        machine.changeLeader(leader.environment.nodeName(), term);
      }
    }

    private void applyEntries(StateMachine machine) {
      if (appliedIndex + SNAPSHOT_INTERVAL <= snapshotIndex) {
        appliedIndex = snapshotIndex;
        machine.restoreSnapshot(snapshotIndex, snapshot);
      }
      for (int endIndex = entries.size(); appliedIndex < endIndex; ) {
        byte[] entry = entries.get(appliedIndex++);
        machine.applyEntry(appliedIndex, entry);
        if (appliedIndex == snapshotIndex + SNAPSHOT_INTERVAL) {
          snapshot = machine.captureSnapshot().get();
          snapshotIndex = appliedIndex;
        }
      }
    }
  }
}
