package io.bumpless.gateway.delivery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Selects the substations whose large inputs this gateway votes to refuse while they exceed its
 * {@link InputRateLimit}: always the largest one of the group with the most bytes. It reads sizes
 * and no rates, so the gateways of a group select the same ones.
 */
final class LoadShedder {
  /** A smaller input costs less than its cycle's other work. */
  private static final int MIN_INPUT_BYTES = 1024;

  /** An input's size counts for this many checks. */
  private static final int SIZE_LIFETIME_CHECK_COUNT = Delivery.CHECKS_PER_SECOND;

  private record Source(int groupId, String substation) {}

  private static final class Size {
    int sizeBytes;
    long checkIndex;
  }

  /** The sources of one group that are not refused, the largest last. */
  private static final class GroupLoad {
    final List<Source> sources = new ArrayList<>();
    long sizeBytes;
  }

  private final InputRateLimit limit = new InputRateLimit();
  private final Map<Source, Size> sizesBySource = new HashMap<>();
  private final Map<Integer, Set<String>> refusedNamesByGroup = new HashMap<>();
  private long checkIndex;

  void recordInput(int groupId, String substation, int sizeBytes) {
    if (sizeBytes >= MIN_INPUT_BYTES) {
      Size size = sizesBySource.computeIfAbsent(new Source(groupId, substation), _ -> new Size());
      if (sizeBytes >= size.sizeBytes || isExpired(size)) {
        size.sizeBytes = sizeBytes;
        size.checkIndex = checkIndex;
      }
    }
  }

  /** Records the command of an accepted input that has {@code inputBytes}. */
  void recordCommand(int inputBytes, long latencyUs, long deadlineUs) {
    if (inputBytes >= MIN_INPUT_BYTES) {
      limit.recordCommand(latencyUs, deadlineUs);
    }
  }

  void recordReportedMiss(int groupId, String substation) {
    if (sizesBySource.containsKey(new Source(groupId, substation))) {
      limit.recordReportedMiss();
    }
  }

  /** Returns the substations of a group whose inputs should be refused. */
  Set<String> getRefusedSubstations(int groupId) {
    return refusedNamesByGroup.getOrDefault(groupId, Set.of());
  }

  /** Updates the limit and the selection. Call it at each timeout check. */
  void checkLoad(int rateHz) {
    sizesBySource
        .values()
        .removeIf(size -> checkIndex - size.checkIndex > SIZE_LIFETIME_CHECK_COUNT);
    checkIndex++;
    long tickBytes = sizesBySource.values().stream().mapToLong(size -> size.sizeBytes).sum();
    long excessBytes = tickBytes - limit.updateLimit(tickBytes * rateHz) / rateHz;
    refusedNamesByGroup.clear();
    if (excessBytes > 0) {
      selectRefusals(excessBytes);
    }
  }

  private boolean isExpired(Size size) {
    return checkIndex - size.checkIndex >= SIZE_LIFETIME_CHECK_COUNT;
  }

  private void selectRefusals(long excessBytes) {
    Map<Integer, GroupLoad> loadsByGroup = new TreeMap<>();
    sizesBySource.keySet().stream()
        .sorted(Comparator.comparingInt(this::getSizeBytes).thenComparing(Source::substation))
        .forEach(
            source -> {
              GroupLoad load = loadsByGroup.computeIfAbsent(source.groupId(), _ -> new GroupLoad());
              load.sources.add(source);
              load.sizeBytes += getSizeBytes(source);
            });
    PriorityQueue<GroupLoad> loads =
        new PriorityQueue<>(
            Comparator.<GroupLoad>comparingLong(load -> -load.sizeBytes)
                .thenComparingInt(load -> load.sources.getFirst().groupId()));
    loads.addAll(loadsByGroup.values());
    for (long remainingBytes = excessBytes; remainingBytes > 0; ) {
      GroupLoad load = loads.remove();
      Source source = load.sources.removeLast();
      refusedNamesByGroup
          .computeIfAbsent(source.groupId(), _ -> new TreeSet<>())
          .add(source.substation());
      remainingBytes -= getSizeBytes(source);
      load.sizeBytes -= getSizeBytes(source);
      if (!load.sources.isEmpty()) {
        loads.add(load);
      }
    }
  }

  private int getSizeBytes(Source source) {
    return requireNonNull(sizesBySource.get(source)).sizeBytes;
  }
}
