package io.bumpless.rig.run;

import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.Timing;
import io.bumpless.rig.WallClock;
import io.bumpless.rig.cluster.TargetCluster;
import io.bumpless.rig.fault.FaultInjector;
import io.bumpless.rig.history.AbsentLinkRow;
import io.bumpless.rig.history.ChangeRecord;
import io.bumpless.rig.history.CycleRecorder;
import io.bumpless.rig.history.FaultRecord;
import io.bumpless.rig.history.History;
import io.bumpless.rig.history.RunRecord;
import io.bumpless.rig.scenario.Action;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.runtime.host.ThreadPriority;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One run of a scenario on a started cluster, from the initial network to the complete history. */
final class ScenarioRun {
  /** How long the rig waits for the initial network, and for the last results after the load. */
  static final Duration RESULT_TIMEOUT = Duration.ofMinutes(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Time for the clients to connect to every gateway before their first input. */
  private static final long START_DELAY_US = 300_000;

  /** Load generators that share a run all start this long after the initial activation. */
  private static final long SHARED_START_DELAY_US = 15_000_000;

  private static final long LINK_READ_INTERVAL_US = 120_000_000;

  private final Scenario scenario;
  private final RunOptions options;
  private final ProcessMonitor nodes;
  private final SubstationClients substations;
  private final CycleRecorder recorder;
  private final BackgroundTasks tasks;
  private final Consumer<String> progress;
  private final FeedRoster roster;
  private final ScriptedOperator changes;
  private final FaultDriver faults;
  private final EventScheduler events;

  /** The resources of a run, which the caller closes. */
  record Resources(
      TargetCluster cluster,
      OperatorClient operator,
      SubstationClients substations,
      CycleRecorder recorder,
      BackgroundTasks tasks) {}

  ScenarioRun(
      Scenario scenario, RunOptions options, Resources resources, Consumer<String> progress) {
    this.scenario = scenario;
    this.options = options;
    this.nodes = new ProcessMonitor(resources.cluster.getLocalNodes());
    this.substations = resources.substations;
    this.recorder = resources.recorder;
    this.tasks = resources.tasks;
    this.progress = progress;
    this.roster = new FeedRoster(options.selectSubstations(scenario)::contains);
    this.changes = new ScriptedOperator(resources.operator, roster, tasks, this::handleTransition);
    this.faults =
        new FaultDriver(
            scenario,
            new FaultInjector(resources.cluster, scenario.seed(), progress),
            resources.operator,
            tasks);
    this.events = new EventScheduler(scenario.events(), tasks, this::executeAction);
  }

  History recordHistory() throws IOException, InterruptedException {
    ChangeRecord initial = applyInitialNetwork();
    Long activationTick = initial.activationTick();
    if (activationTick == null) {
      long tick = scenario.getTiming().getTickAt(initial.submittedUs());
      return createHistory(new LoadPeriod(tick, tick, tick - 1), List.of(), List.of());
    }
    substations.awaitLocations(roster.getSubstations());
    // Each young collection of the run would otherwise copy the scenario, and delay a tick's
    // inputs.
    System.gc();
    LoadPeriod period = LoadPeriod.startAt(chooseFirstTick(activationTick), scenario);
    AbsentLinkCollector absentLinks =
        new AbsentLinkCollector(substations::readAbsentLinks, activationTick);
    scheduleLinkReads(absentLinks, period);
    sendLoad(period);

    progress.accept("load ended; waiting for the last results");
    List<FaultRecord> faultRecords = faults.endAllFaults();
    int changeCount = scenario.getChanges().size();
    waitUntil(() -> !recorder.hasOpenTicks() && changes.countFinishedChanges() == changeCount);
    absentLinks.requestTicksBefore(period.lastTick() + 1);
    waitUntil(() -> absentLinks.describeMissingRange().isEmpty());
    absentLinks.describeMissingRange().ifPresent(tasks::reportError);
    return createHistory(period, faultRecords, absentLinks.getRows());
  }

  /** Reads lag by one interval, so that the clients know every input group of their range. */
  private void scheduleLinkReads(AbsentLinkCollector absentLinks, LoadPeriod period) {
    Timing timing = scenario.getTiming();
    long intervalTicks = timing.countTicks(LINK_READ_INTERVAL_US);
    for (long tick = period.firstTick() + 2 * intervalTicks;
        tick < period.lastTick();
        tick += intervalTicks) {
      long endTick = tick - intervalTicks;
      tasks.runAt(
          timing.getStartUs(tick),
          "reading the absent delayed inputs",
          () -> absentLinks.requestTicksBefore(endTick));
    }
  }

  private ChangeRecord applyInitialNetwork() throws InterruptedException {
    changes.startChange(scenario.initial());
    waitUntil(() -> changes.countFinishedChanges() > 0 || !getErrors().isEmpty());
    return changes.getRecords().getFirst();
  }

  private long chooseFirstTick(long activationTick) throws IOException {
    Timing timing = scenario.getTiming();
    long earliestTick = timing.getTickAt(WallClock.getUnixUs() + START_DELAY_US) + 1;
    if (options.shard().count() == 1) {
      return earliestTick;
    }
    long sharedTick = activationTick + timing.countTicks(SHARED_START_DELAY_US);
    if (sharedTick < earliestTick) {
      throw new IOException(
          "the other shards started their load at tick "
              + sharedTick
              + "; start all shards together");
    }
    return sharedTick;
  }

  private void sendLoad(LoadPeriod period) throws InterruptedException {
    Timing timing = scenario.getTiming();
    long startUs = timing.getStartUs(period.firstTick());
    long warmupEndUs = timing.getStartUs(period.measuredFromTick());
    progress.accept(
        "warm-up started: %d substations at %d Hz"
            .formatted(roster.getSubstations().size(), timing.rateHz()));
    progress.accept("events count from " + Instant.EPOCH.plus(warmupEndUs, ChronoUnit.MICROS));
    tasks.runConcurrently("writing cycles.csv", this::writeCycles);
    faults.prepareFaults(startUs + scenario.warmupUs() / 3);
    tasks.runAt(warmupEndUs, "measuring CPU time", nodes::startMeasurement);
    events.scheduleTimedEvents(warmupEndUs);
    // Substations have their own processors, so the cluster's load must not delay their inputs.
    ThreadPriority.URGENT.applyToCurrentThread();
    try {
      new LoadGenerator(scenario, roster, recorder, substations::sendInputs).sendLoad(period);
    } finally {
      ThreadPriority.NORMAL.applyToCurrentThread();
    }
    WallClock.sleepUntil(timing.getStartUs(period.lastTick() + 1));
    nodes.finishMeasurement();
    // A node that restarts now would compete with the last cycles for the CPU.
    WallClock.sleepUntil(timing.getStartUs(period.lastTick()) + timing.deadlineUs());
  }

  /** Writes late in each tick, when the cluster is idle. */
  private void writeCycles() throws IOException, InterruptedException {
    Timing timing = scenario.getTiming();
    while (true) {
      long tick = timing.getTickAt(WallClock.getUnixUs()) + 1;
      WallClock.sleepUntil(timing.getStartUs(tick) + 3 * timing.getStartUs(1) / 4);
      recorder.writeResolvedTicks(tick - timing.countTicks(substations.getResultDelayUs()));
    }
  }

  private void executeAction(Action action) {
    switch (action) {
      case Action.Change change -> changes.startChange(change);
      case Action.Fault fault -> faults.startFault(fault);
    }
  }

  private void handleTransition(ChangeRecord change) {
    events.handleTransition(change.id(), change.state());
    progress.accept(
        "change " + change.id() + ": " + change.state().name().toLowerCase(Locale.ROOT));
  }

  private History createHistory(
      LoadPeriod period, List<FaultRecord> faultRecords, List<AbsentLinkRow> absentLinks) {
    RunRecord run =
        new RunRecord(
            period.firstTick(),
            period.measuredFromTick(),
            period.lastTick(),
            nodes.getUsage(),
            getErrors());
    return new History(run, changes.getRecords(), faultRecords, absentLinks);
  }

  private List<String> getErrors() {
    return Stream.concat(nodes.describeUnexpectedExits().stream(), tasks.getErrors().stream())
        .toList();
  }

  /** Returns after {@link #RESULT_TIMEOUT} at the latest; the verifier reports what is missing. */
  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean() && System.nanoTime() - startNs < RESULT_TIMEOUT.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
