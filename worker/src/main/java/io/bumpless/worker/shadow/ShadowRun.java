package io.bumpless.worker.shadow;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.engine.loader.ClassScope;
import io.bumpless.engine.shadow.ShadowComponent;
import io.bumpless.engine.shadow.ShadowNetwork;
import io.bumpless.model.ShadowReport;
import io.bumpless.protocol.ShadowPlan;
import io.bumpless.worker.code.Outcome;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one {@link ShadowNetwork}: loads its code, copies its states, and passes it the live values
 * of each tick. It steps at the lowest priority and publishes nothing, so no cycle depends on it.
 */
final class ShadowRun {
  /** The states are requested for a tick this far ahead, which no source has passed yet. */
  private static final long START_DELAY_US = 300_000;

  private static final long INPUT_TIMEOUT_NS = 5_000_000_000L;
  private static final long MAX_BUFFERED_BYTES = 32 << 20;
  private static final int MAX_TICKS_PER_TASK = 8;

  private final ReplicaServices services;
  private final ShadowTasks tasks;
  private final ShadowPlan plan;
  private final Runnable advanceAction = this::advance;
  private final Map<Integer, Instance> instances = new HashMap<>();
  private final LiveValues live;
  private @Nullable ShadowStates states;
  private @Nullable ShadowNetwork network;
  private ShadowReport report = ShadowReport.createEmpty();
  private long nextTick;
  private long inputEndTick;
  private long lastInputNs;
  private boolean isTaskRunning;
  private boolean isClosed;

  ShadowRun(ReplicaServices services, ShadowTasks tasks, ShadowPlan plan) {
    this.services = services;
    this.tasks = tasks;
    this.plan = plan;
    lastInputNs = services.environment().clock().getMonotonicNs();
    live =
        new LiveValues(
            services.hub(),
            plan.liveRoutes(),
            () -> services.jobs().scheduleBookkeeping(advanceAction));
    plan.members().forEach(this::loadCode);
  }

  ShadowReport getReport() {
    return report;
  }

  /** Returns true if a source of inputs or state is gone, so that the run needs a new plan. */
  boolean checkTimeouts(long nowNs) {
    if (isClosed) {
      return false;
    }
    long endTick = live.getEndTicks().getMin();
    lastInputNs = endTick == inputEndTick ? lastInputNs : nowNs;
    inputEndTick = endTick;
    if (nowNs - lastInputNs > INPUT_TIMEOUT_NS || (states != null && states.hasFailed())) {
      return true;
    }
    if (lastInputNs == nowNs && live.getBufferedBytes() > MAX_BUFFERED_BYTES) {
      stopRun(
          "it fell %d MiB of inputs behind: its steps need more CPU time than the worker has to spare"
              .formatted(MAX_BUFFERED_BYTES >> 20));
    }
    return false;
  }

  void close() {
    isClosed = true;
    live.close();
    instances.clear();
    Optional.ofNullable(states).ifPresent(ShadowStates::close);
    Optional.ofNullable(network).ifPresent(ShadowNetwork::close);
  }

  private void stopRun(String reason) {
    report = report.withStopReason(reason);
    close();
  }

  private void loadCode(ShadowPlan.Member member) {
    services
        .codeCache()
        .submit(
            member.definition(),
            code -> new Instance(code, member.definition(), plan.timing(), ClassScope.BACKGROUND),
            outcome -> {
              switch (outcome) {
                case Outcome.Success<Instance>(Instance instance) ->
                    instances.put(member.streamId(), instance);
                case Outcome.Failure<Instance>(String reason) ->
                    stopRun(member.definition().name() + ": " + reason);
              }
            });
  }

  private void advance() {
    if (isClosed || isTaskRunning) {
      return;
    }
    if (network != null) {
      submitTask(network);
    } else if (states != null && states.isComplete()) {
      network = createNetwork(states.takeStates());
    } else if (states == null
        && instances.size() == plan.members().size()
        && live.getEndTicks().getMin() > 0) {
      nextTick = live.getEndTicks().getMax() + plan.timing().countTicks(START_DELAY_US);
      states = new ShadowStates(services, plan.members(), nextTick - 1);
    }
  }

  private ShadowNetwork createNetwork(Map<Integer, State> statesByStream) {
    ShadowNetwork created = new ShadowNetwork(nextTick);
    for (ShadowPlan.Member member : plan.members()) {
      int streamId = member.streamId();
      created.addComponent(
          streamId,
          new ShadowComponent(
              requireNonNull(instances.get(streamId)),
              member.heldInputs(),
              member.isChanged(),
              statesByStream.get(streamId)),
          member.inputStreamIds(),
          member.delayedProducers());
    }
    plan.commands()
        .forEach(
            command ->
                created.addCommand(
                    command.substation(), command.liveStreamId(), command.shadowStreamId()));
    return created;
  }

  private void submitTask(ShadowNetwork running) {
    List<ShadowNetwork.LiveTick> ticks = live.copyTicks(nextTick, MAX_TICKS_PER_TASK);
    if (ticks.isEmpty()) {
      return;
    }
    isTaskRunning = true;
    Supplier<ShadowReport> task =
        () -> {
          running.advance(ticks, services.environment().clock()::getThreadCpuNs);
          return running.createReport();
        };
    tasks.submitTask(task, this::finishTask);
  }

  private void finishTask(Outcome<ShadowReport> outcome) {
    isTaskRunning = false;
    switch (outcome) {
      case Outcome.Success<ShadowReport>(ShadowReport latest) -> {
        report = latest.withStopReason(report.stopReason());
        nextTick = latest.firstTick() + latest.tickCount();
        services.jobs().scheduleBookkeeping(advanceAction);
      }
      case Outcome.Failure<ShadowReport>(String reason) -> stopRun(reason);
    }
  }
}
