package io.bumpless.manager.signal;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.api.SignalStatus;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of the sent values, within a limit of size. The signal with the most gives way, so a
 * model that sends often does not displace the record of a breaker's reset.
 */
public final class SignalAudit {
  /** A record is how a repeated request is recognized, so none is dropped before this age. */
  static final long MIN_RETENTION_US = 120_000_000;

  static final long MAX_BYTES = 8 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 128;
  private static final int GROUP_BYTES = 32;

  /** The records of one signal, oldest first. */
  private static final class Series {
    final Deque<String> ids = new ArrayDeque<>();
    long sizeBytes;
  }

  private final Map<String, SignalStatus> statusesById = new LinkedHashMap<>();
  private final Map<String, Series> seriesBySignal = new TreeMap<>();
  private long sizeBytes;

  SignalAudit(List<SignalStatus> statuses) {
    statuses.forEach(this::putStatus);
  }

  public @Nullable SignalStatus findStatus(String id) {
    return statusesById.get(id);
  }

  /** Returns the records of all signals, oldest first. */
  public List<SignalStatus> listStatuses() {
    return List.copyOf(statusesById.values());
  }

  /** Returns the records of {@code signal}, newest first. */
  public Stream<SignalStatus> streamNewest(String signal) {
    return Stream.ofNullable(seriesBySignal.get(signal))
        .flatMap(series -> series.ids.reversed().stream())
        .map(this::getStatus);
  }

  /** Returns true if the records exceed the limit, and all are too recent to be dropped. */
  public boolean isFull(long unixUs) {
    return sizeBytes > MAX_BYTES && findLargestExpired(unixUs).isEmpty();
  }

  /** Adds the record of a new value, or replaces that with the same id. */
  void putStatus(SignalStatus status) {
    Series series = seriesBySignal.computeIfAbsent(status.submission().signal(), _ -> new Series());
    SignalStatus previous = statusesById.put(status.submission().id(), status);
    if (previous == null) {
      series.ids.add(status.submission().id());
    }
    addBytes(series, estimateBytes(status) - (previous == null ? 0 : estimateBytes(previous)));
  }

  void dropExcess(long unixUs) {
    while (sizeBytes > MAX_BYTES) {
      Series series = findLargestExpired(unixUs).orElse(null);
      if (series == null) {
        return;
      }
      SignalStatus dropped = requireNonNull(statusesById.remove(series.ids.remove()));
      addBytes(series, -estimateBytes(dropped));
      if (series.ids.isEmpty()) {
        seriesBySignal.remove(dropped.submission().signal());
      }
    }
  }

  private Optional<Series> findLargestExpired(long unixUs) {
    return seriesBySignal.values().stream()
        .filter(series -> isExpired(getStatus(series.ids.element()), unixUs))
        .max(Comparator.comparingLong(series -> series.sizeBytes));
  }

  private static boolean isExpired(SignalStatus status, long unixUs) {
    return status.state() != SignalStatus.State.PENDING
        && Math.abs(unixUs - status.submission().unixUs()) > MIN_RETENTION_US;
  }

  private SignalStatus getStatus(String id) {
    return requireNonNull(statusesById.get(id));
  }

  private void addBytes(Series series, long byteCount) {
    series.sizeBytes += byteCount;
    sizeBytes += byteCount;
  }

  private static long estimateBytes(SignalStatus status) {
    SignalStatus.Submission submission = status.submission();
    return RECORD_OVERHEAD_BYTES
        + submission.id().length()
        + submission.value().length()
        + submission.comment().length()
        + (long) GROUP_BYTES * (status.ticksByGroup().size() + status.missedGroups().size());
  }
}
