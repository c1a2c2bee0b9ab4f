package io.bumpless.bridge.control;

import static java.util.Objects.requireNonNull;

import io.bumpless.bridge.points.StationSpec;
import io.bumpless.client.substation.SealedInput;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.model.Timing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The logic of a bridge for one device, for any protocol. It does no I/O: the device's session asks
 * it for a request whenever it can send one, so no request waits in a queue beyond its deadline.
 * One thread owns it. Times are Unix microseconds.
 */
public final class Station {
  private final StationSpec spec;
  private final long bridgeId;
  private final SealHistory seals;
  private final List<CommandPoint> points;
  private final double[] values;

  /** By the index of the measurement. */
  private final SortedMap<Integer, String> measurementProblems = new TreeMap<>();

  /** Why the device's values are unknown; null while they are current. */
  private @Nullable String offlineCause = "not connected yet";

  /** The operation for which the device is reserved. */
  private @Nullable Operation started;

  /** {@code bridgeId} must differ between bridges, and have at most 53 bits. */
  public Station(StationSpec spec, Timing timing, long bridgeId, RandomGenerator random) {
    this.spec = spec;
    this.bridgeId = bridgeId;
    SealHistory history = new SealHistory(timing, random);
    seals = history;
    points =
        spec.commands().stream()
            .map(command -> new CommandPoint(spec, command, history, timing))
            .toList();
    values = new double[spec.measurements().size()];
    Arrays.fill(values, Double.NaN);
  }

  public StationSpec getSpec() {
    return spec;
  }

  public boolean isOnline() {
    return offlineCause == null;
  }

  /** Returns true if this bridge sends the station's inputs. */
  public boolean isActive(long nowUs) {
    return isOnline() && seals.isWithoutSender(nowUs);
  }

  /** Returns true if the gateways have answered a recent tick of this station. */
  public boolean isAnswered(long nowUs) {
    return seals.isAnswered(nowUs);
  }

  public double getValue(int index) {
    return values[index];
  }

  /**
   * Returns the input that this bridge must send for {@code tick}, if it is active: the
   * measurements and its identifier, as little-endian doubles.
   */
  public Optional<SensorInput> takeInput(long tick, long nowUs) {
    if (!isActive(nowUs)) {
      return Optional.empty();
    }
    seals.recordInput(tick);
    ByteBuffer input =
        ByteBuffer.allocate((values.length + 1) * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    input.asDoubleBuffer().put(values).put((double) bridgeId);
    return Optional.of(new SensorInput(spec.name(), tick, input.array()));
  }

  public void handleSeal(long tick, SealedInput input, long deadlineUs) {
    seals.recordSeal(tick, input, deadlineUs);
  }

  /** Takes a command that has arrived on time, after its tick's seal. */
  public void handleCommand(long tick, byte[] payload, long nowUs) {
    points.forEach(point -> point.handleCommand(tick, payload, nowUs));
    checkFeedback();
  }

  /** Takes a measurement, which is NaN if the device marks it as invalid. */
  public void setValue(int index, double rawValue) {
    double value = spec.measurements().get(index).point().convertFromRaw(rawValue);
    values[index] = Double.isFinite(value) ? value : Double.NaN;
    measurementProblems.remove(index);
  }

  /** Reports a measurement that does not match the device. */
  public void rejectValue(int index, String cause) {
    values[index] = Double.NaN;
    measurementProblems.put(index, cause);
  }

  /** Compares the measurements with what operations expect. Call it after each message. */
  public void checkFeedback() {
    // A device can send old events before its current values.
    if (isOnline()) {
      points.forEach(point -> point.handleFeedback(values[point.getFeedbackIndex()]));
    }
  }

  /** Reports that every measurement has been read since the connection opened. */
  public void setOnline() {
    offlineCause = null;
    checkFeedback();
  }

  public void setOffline(String cause, long nowUs) {
    offlineCause = cause;
    Arrays.fill(values, Double.NaN);
    measurementProblems.clear();
    if (started != null) {
      started.handleDisconnection(nowUs);
      started = null;
    }
  }

  /** Returns a request that the caller must send at once, and answer by {@link #handleResponse}. */
  public Optional<DeviceRequest> takeRequest(long nowUs) {
    if (started != null) {
      return started.takeRequest(nowUs);
    }
    Operation next = null;
    for (CommandPoint point : isOnline() ? points : List.<CommandPoint>of()) {
      for (Operation operation : point.getOperations()) {
        if (operation.canStart(nowUs) && (next == null || operation.precedes(next))) {
          next = operation;
        }
      }
    }
    started = next;
    return next == null ? Optional.empty() : next.takeRequest(nowUs);
  }

  /** Takes the device's answer to the last request; {@code refusal} is null if it is positive. */
  public void handleResponse(@Nullable String refusal, long nowUs) {
    Operation operation = requireNonNull(started);
    operation.handleResponse(refusal, nowUs);
    started = operation.isInProgress() ? operation : null;
    checkFeedback();
  }

  /** Call it at each tick. */
  public void checkTimeouts(long nowUs) {
    points.forEach(point -> point.checkTimeouts(values[point.getFeedbackIndex()], nowUs));
  }

  /** Returns what an operator should know, the most urgent first. */
  public List<String> listProblems(long nowUs) {
    List<String> problems = new ArrayList<>();
    points.forEach(point -> point.findProblem(nowUs).ifPresent(problems::add));
    if (offlineCause != null) {
      problems.add("no data from %s:%d: %s".formatted(spec.host(), spec.port(), offlineCause));
    }
    measurementProblems.forEach(
        (index, cause) ->
            problems.add("measurement " + spec.measurements().get(index).name() + ": " + cause));
    return problems;
  }
}
