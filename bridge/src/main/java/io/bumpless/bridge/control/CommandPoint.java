package io.bumpless.bridge.control;

import io.bumpless.bridge.points.CommandSpec;
import io.bumpless.bridge.points.StationSpec;
import io.bumpless.model.Timing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns the changes of one word of a station's commands into operations. */
final class CommandPoint {
  /** The time for which a problem is shown after the command has changed. */
  private static final long PROBLEM_LIFETIME_US = 60_000_000;

  /** In a longer time without commands, one can have been reset and raised again. */
  private static final long MAX_GAP_US = 1_000_000;

  private final StationSpec station;
  private final CommandSpec command;
  private final SealHistory seals;
  private final Timing timing;

  /** From the oldest. The current one stays after its end, so that its failure is shown. */
  private final List<Operation> operations = new ArrayList<>();

  /** Null while the command asks for nothing. */
  private @Nullable Operation current;

  /** The tick after that of the last valid command. */
  private long nextTick = Operation.UNKNOWN_TICK;

  private String pastProblem = "";
  private long pastProblemEndUs = Long.MIN_VALUE;

  CommandPoint(StationSpec station, CommandSpec command, SealHistory seals, Timing timing) {
    this.station = station;
    this.command = command;
    this.seals = seals;
    this.timing = timing;
  }

  int getFeedbackIndex() {
    return command.feedbackIndex();
  }

  List<Operation> getOperations() {
    return operations;
  }

  void handleCommand(long tick, byte[] payload, long nowUs) {
    Optional<String> defect = findDefect(payload);
    if (defect.isPresent()) {
      recordProblem("the command of tick " + tick + " was ignored: " + defect.get(), nowUs);
      return;
    }
    double word = readWord(payload);
    boolean isAfterGap = tick - nextTick > timing.countTicks(MAX_GAP_US);
    switch (command.rule()) {
      case CommandSpec.Trigger trigger when word != trigger.when() -> withdrawCurrent();
      case CommandSpec.Trigger trigger ->
          setTarget(
              command.point().convertToRaw(trigger.value()),
              trigger.expectedFeedback(),
              isAfterGap,
              nowUs);
      case CommandSpec.SetPoint _ -> {
        double rawValue = command.point().convertToRaw(word);
        setTarget(rawValue, command.point().convertFromRaw(rawValue), isAfterGap, nowUs);
      }
    }
    nextTick = tick + 1;
    if (current != null && current.getState() != Operation.State.ENDED) {
      current.handleCommand(tick, seals, timing);
    }
  }

  /** The feedback of a set-point can skip values, so a match also confirms the earlier writes. */
  void handleFeedback(double value) {
    boolean isLaterWriteConfirmed = false;
    for (Operation operation : operations.reversed()) {
      boolean isWritten = operation.getState() == Operation.State.CONFIRMING;
      if (operation.matchesFeedback(value) || (isWritten && isLaterWriteConfirmed)) {
        isLaterWriteConfirmed |= isWritten;
        operation.confirm();
      }
    }
  }

  /** Ends the operations that have timed out, and forgets the former ones that have ended. */
  void checkTimeouts(double feedback, long nowUs) {
    for (Iterator<Operation> iterator = operations.iterator(); iterator.hasNext(); ) {
      Operation operation = iterator.next();
      operation.checkTimeouts(feedback, seals, nowUs);
      if (operation.getState() == Operation.State.ENDED && !operation.equals(current)) {
        iterator.remove();
        if (operation.getFailure() != null) {
          recordProblem(operation.getFailure(), nowUs);
        }
      }
    }
  }

  Optional<String> findProblem(long nowUs) {
    return Optional.ofNullable(current)
        .flatMap(operation -> operation.findProblem(seals, nowUs))
        .or(() -> nowUs < pastProblemEndUs ? Optional.of(pastProblem) : Optional.empty())
        .map(problem -> "command " + command.name() + ": " + problem);
  }

  /** After a gap, a value that was confirmed before counts like the first one after a start. */
  private void setTarget(double rawValue, double expectedFeedback, boolean isAfterGap, long nowUs) {
    boolean isChange = current == null || current.rawValue != rawValue;
    if (isChange || (isAfterGap && current != null && current.isConfirmed())) {
      withdrawCurrent();
      long changeTick = isChange ? nextTick : Operation.UNKNOWN_TICK;
      long timeoutUs = TimeUnit.MILLISECONDS.toMicros(station.timeoutMs());
      current = new Operation(command, rawValue, expectedFeedback, changeTick, timeoutUs, nowUs);
      operations.add(current);
    }
  }

  private void withdrawCurrent() {
    if (current != null) {
      current.withdraw();
      current = null;
    }
  }

  private void recordProblem(String problem, long nowUs) {
    pastProblem = problem;
    pastProblemEndUs = nowUs + PROBLEM_LIFETIME_US;
  }

  private Optional<String> findDefect(byte[] payload) {
    if (payload.length / Long.BYTES <= command.wordIndex()) {
      return Optional.of(
          "it has %d bytes, and so no index %d".formatted(payload.length, command.wordIndex()));
    }
    double word = readWord(payload);
    if (command.rule() instanceof CommandSpec.SetPoint(double min, double max)
        && (word < min || word > max)) {
      return Optional.of("%s is outside min=%s and max=%s".formatted(word, min, max));
    }
    // A small integer that is read as a double is subnormal.
    boolean isSubnormal = word != 0 && Math.abs(word) < Double.MIN_NORMAL;
    return Double.isNaN(word) || isSubnormal
        ? Optional.of("its value is " + word + "; check index and encoding")
        : Optional.empty();
  }

  private double readWord(byte[] payload) {
    long bits =
        ByteBuffer.wrap(payload)
            .order(ByteOrder.LITTLE_ENDIAN)
            .getLong(command.wordIndex() * Long.BYTES);
    return command.encoding() == CommandSpec.Encoding.LONG
        ? (double) bits
        : Double.longBitsToDouble(bits);
  }
}
