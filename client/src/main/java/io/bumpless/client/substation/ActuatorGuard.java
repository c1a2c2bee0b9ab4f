package io.bumpless.client.substation;

import io.bumpless.client.substation.SubstationListener.WithholdReason;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/** Keeps unsafe commands from one substation's actuators, and decides when it is in fail-safe. */
final class ActuatorGuard {
  private final String substation;
  private final SubstationListener listener;
  private final int failSafeMissCount;

  /** By tick. UNSENT stands for a sent cycle whose status is not known yet. */
  private final NavigableMap<Long, CycleStatus> uncountedStatuses = new TreeMap<>();

  private long executedTick = -1;
  private long onTimeTick = -1;
  private long missCount;
  private boolean hasSentInput;

  ActuatorGuard(String substation, SubstationListener listener, int failSafeMissCount) {
    this.substation = substation;
    this.listener = listener;
    this.failSafeMissCount = failSafeMissCount;
  }

  /**
   * Hands over the first copy of a command, or reports why not. Gateways whose clocks are fast seal
   * future ticks, so an early command needs the application's own input for its tick.
   */
  void offerCommand(Command command, long deadlineUs, boolean isInputAccepted) {
    if (command.receivedUs() > deadlineUs) {
      reportLateCommand(command);
    } else if (command.receivedUs() < -deadlineUs && !isInputAccepted) {
      listener.handleWithheldCommand(command, WithholdReason.EARLY);
    } else if (command.tick() < executedTick) {
      listener.handleWithheldCommand(command, WithholdReason.OUT_OF_ORDER);
    } else if (command.tick() == executedTick) {
      reportDuplicate(command);
    } else {
      // No command of an earlier tick can be executed after this one.
      checkSilence(_ -> command.tick() - 1);
      executedTick = command.tick();
      listener.executeCommand(command);
      if (!hasSentInput) {
        endMisses();
      }
    }
  }

  void reportSeal(long tick, SealedInput input, long deadlineUs) {
    listener.handleSeal(substation, tick, input, deadlineUs);
  }

  void reportLateCommand(Command command) {
    listener.handleWithheldCommand(command, WithholdReason.LATE);
  }

  void reportDuplicate(Command command) {
    listener.handleWithheldCommand(command, WithholdReason.DUPLICATE);
  }

  /**
   * Reports a cycle's status. A deadline can be longer than the period, so statuses arrive in any
   * order. Each counts towards fail-safe once those of the earlier sent cycles are known.
   */
  void reportStatus(long tick, CycleStatus status) {
    listener.handleStatus(substation, tick, status);
    uncountedStatuses.put(tick, status);
    while (!uncountedStatuses.isEmpty()
        && uncountedStatuses.firstEntry().getValue() != CycleStatus.UNSENT) {
      var oldest = uncountedStatuses.pollFirstEntry();
      countStatus(oldest.getKey(), oldest.getValue());
    }
  }

  private void countStatus(long tick, CycleStatus status) {
    // The input was sent only after a later cycle was on time.
    if (tick < onTimeTick) {
      return;
    }
    if (status == CycleStatus.ON_TIME) {
      onTimeTick = tick;
      endMisses();
    } else if (++missCount == failSafeMissCount) {
      listener.enterFailSafe(substation);
    }
  }

  /** From the first input on, the statuses of sent cycles decide on fail-safe. */
  void recordInput(long tick) {
    uncountedStatuses.put(tick, CycleStatus.UNSENT);
    hasSentInput = true;
  }

  /**
   * For a substation that only receives: counts the ticks after its last command, as missed, up to
   * the tick that {@code getOverdueTick} returns for the first of them.
   */
  void checkSilence(LongUnaryOperator getOverdueTick) {
    if (!hasSentInput
        && executedTick >= 0
        && missCount < failSafeMissCount
        && getOverdueTick.applyAsLong(executedTick + 1) - executedTick >= failSafeMissCount) {
      missCount = failSafeMissCount;
      listener.enterFailSafe(substation);
    }
  }

  private void endMisses() {
    boolean wasInFailSafe = missCount >= failSafeMissCount;
    missCount = 0;
    if (wasInFailSafe) {
      listener.leaveFailSafe(substation);
    }
  }
}
