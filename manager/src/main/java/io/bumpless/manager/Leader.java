package io.bumpless.manager;

import io.bumpless.manager.change.AutomaticReverter;
import io.bumpless.manager.change.ChangeScheduler;
import io.bumpless.manager.change.RolloutDriver;
import io.bumpless.manager.change.RunTimeTracker;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.OutputLocator;
import io.bumpless.manager.health.HealthLog;
import io.bumpless.manager.maintenance.Maintainer;
import io.bumpless.manager.membership.MembershipDriver;
import io.bumpless.manager.migration.SupersededTransitions;
import io.bumpless.manager.planning.PlanningService;
import io.bumpless.manager.relocation.RelocationDriver;
import io.bumpless.manager.signal.SignalDriver;
import io.bumpless.manager.state.DesiredState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a manager does for the one term in which it leads. */
public final class Leader {
  private static final long TIMER_INTERVAL_NS = 25_000_000;
  private static final int TIMERS_PER_POLL = 8;
  private static final int TIMERS_PER_MAINTENANCE = 4;
  private static final int TIMERS_PER_MEMBERSHIP_CHECK = 40;
  private static final int TIMERS_PER_RELOCATION_CHECK = 40;
  private static final int TIMERS_PER_HEALTH_LOG = 80;

  /**
   * Checking a large change is repeated at every report, so a slow check is followed by a pause.
   */
  private static final long SLOW_ADVANCE_NS = 1_000_000;

  private static final int PAUSE_PER_ADVANCE = 2;

  private final LeaderContext context;
  private final PlanningService planning;
  private final ChangeScheduler changes;
  private final Maintainer maintainer;
  private final MembershipDriver memberships;
  private final RelocationDriver relocations;
  private final HealthLog healthLog;
  private final AutomaticReverter reverter;
  private final RolloutDriver rollouts;
  private final RunTimeTracker runTimes;
  private final SignalDriver signals;
  private final OutputLocator outputLocator = new OutputLocator();
  private long timerCount;
  private boolean isAdvanceRequested = true;
  private boolean isAdvancePaused;
  private boolean isStopped;
  private boolean wasLastLayoutUsable;

  Leader(LeaderContext context) {
    this.context = context;
    planning = new PlanningService(context);
    changes = new ChangeScheduler(context, planning);
    healthLog = new HealthLog(context);
    maintainer = new Maintainer(context);
    memberships = new MembershipDriver(context);
    relocations = new RelocationDriver(context);
    reverter = new AutomaticReverter(context);
    runTimes = new RunTimeTracker(context);
    signals = new SignalDriver(context);
    rollouts = new RolloutDriver(context, runTimes);
  }

  public LeaderContext getContext() {
    return context;
  }

  public PlanningService getPlanning() {
    return planning;
  }

  public ChangeScheduler getChanges() {
    return changes;
  }

  public SignalDriver getSignals() {
    return signals;
  }

  OutputLocator getOutputLocator() {
    return outputLocator;
  }

  void start() {
    context.traces().start();
    handleTimer();
  }

  void stop() {
    isStopped = true;
    context.traces().stop();
  }

  /** Reports that the replicated state or a node's status has changed. */
  void requestAdvance() {
    isAdvanceRequested = true;
  }

  void finishTurn() {
    signals.finishTurn();
    if (!isAdvanceRequested || isAdvancePaused) {
      return;
    }
    isAdvanceRequested = false;
    long startNs = context.environment().clock().getMonotonicNs();
    Layout layout = findCurrentLayout().orElseGet(this::findLastLayout);
    if (wasLastLayoutUsable) {
      changes.advance(layout, maintainer.isWaitingForChanges());
    }
    long durationNs = context.environment().clock().getMonotonicNs() - startNs;
    if (durationNs > SLOW_ADVANCE_NS) {
      isAdvancePaused = true;
      context
          .environment()
          .scheduler()
          .schedule(PAUSE_PER_ADVANCE * durationNs, () -> isAdvancePaused = false);
    }
  }

  private void handleTimer() {
    if (isStopped) {
      return;
    }
    boolean isPollDue = timerCount % TIMERS_PER_POLL == 0;
    changes.requestActivations();
    if (isPollDue) {
      context.monitor().pollGateways();
      context.monitor().pollWorkers();
      planning.retryInspections();
      signals.repeatOffers();
      context.artifacts().advance(context::propose);
      findCurrentLayout()
          .ifPresent(layout -> context.shadows().pollRuns(layout, context.getState().getChanges()));
      requestAdvance();
    }
    // One timer after a poll, its answers have arrived.
    if (timerCount % TIMERS_PER_POLL == 1 && !context.monitor().isInGracePeriod()) {
      runTimes.observeChanges();
      rollouts.advance(reverter.revertDefects());
    }
    if (++timerCount % TIMERS_PER_MAINTENANCE == 0) {
      findCurrentLayout().ifPresent(maintainer::startRound);
    }
    if (timerCount % TIMERS_PER_MEMBERSHIP_CHECK == 0 && findCurrentLayout().isPresent()) {
      memberships.advance();
    }
    // Maintenance proposes for one version of the desired state too, so this starts between rounds.
    if (timerCount % TIMERS_PER_RELOCATION_CHECK == TIMERS_PER_MAINTENANCE / 2
        && findCurrentLayout().isPresent()) {
      relocations.advance();
    }
    if (timerCount % TIMERS_PER_HEALTH_LOG == 0) {
      healthLog.startEvaluation();
    }
    context.environment().scheduler().schedule(TIMER_INTERVAL_NS, this::handleTimer);
  }

  /**
   * A leader with an outdated cluster file waits, because it would take new nodes for lost ones.
   */
  private Optional<Layout> findCurrentLayout() {
    Layout layout =
        context.monitor().updateLayout(context.getState().getDesired(), this::requestAdvance);
    wasLastLayoutUsable =
        !context.monitor().isInGracePeriod()
            && (layout == null ? wasLastLayoutUsable : !layout.hasUnknownNodes());
    DesiredState desired = context.getState().getDesired();
    return wasLastLayoutUsable && !SupersededTransitions.isAnySuperseded(desired)
        ? Optional.ofNullable(layout)
        : Optional.empty();
  }

  /** During a stream of changes, a layout may always be outdated by the time it is built. */
  private @Nullable Layout findLastLayout() {
    Layout layout = context.monitor().getLayout();
    return layout != null && !SupersededTransitions.isAnySuperseded(layout.getDesired())
        ? layout
        : null;
  }
}
