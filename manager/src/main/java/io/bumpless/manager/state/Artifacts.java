package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Since;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.WorkerCommand.ArtifactChunk;
import io.bumpless.protocol.api.ApiException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The uploaded JARs, in the chunks in which they cross the log and reach workers. */
public final class Artifacts {
  public static final int CHUNK_BYTES = 128 * 1024;
  public static final long MAX_TOTAL_BYTES = 256L << 20;

  /**
   * A JAR that nothing names is kept for this many submissions, as it is uploaded before its
   * change.
   */
  private static final int GRACE_SUBMISSIONS = 16;

  /** A chunk, the count of changes submitted before it, and the index of its log entry. */
  record Stored(ArtifactChunk chunk, long sequence, @Since(3) long logIndex) {}

  private final Map<String, NavigableMap<Integer, Stored>> chunksBySha256 = new TreeMap<>();

  Artifacts(List<Stored> chunks) {
    chunks.forEach(this::add);
  }

  /** Returns the hashes of the JARs that {@code components} name, sorted. */
  public static List<String> collectSha256s(Stream<ComponentDefinition> components) {
    return components
        .flatMap(component -> Stream.ofNullable(component.artifactSha256()))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the hashes of the JARs that a running, revertible or unfinished change names. */
  static List<String> collectUsedSha256s(
      Deployment deployment, ChangeQueue changes, Rollouts rollouts) {
    Stream<ComponentDefinition> deployed =
        deployment.components().values().stream()
            .flatMap(component -> component.revisions().stream())
            .flatMap(revision -> Stream.ofNullable(revision.definition()));
    List<String> sha256s = new ArrayList<>(collectSha256s(deployed));
    collectReplacedSha256s(changes).values().forEach(sha256s::addAll);
    changes
        .getUnfinished()
        .forEach(change -> sha256s.addAll(change.submission().artifactSha256s()));
    for (Rollout rollout : rollouts.getUnfinished()) {
      sha256s.addAll(
          collectSha256s(
              requireNonNull(rollout.edits()).network().components().stream()
                  .map(ComponentSpec::definition)));
    }
    return sha256s;
  }

  /** Returns, by component, the hashes that revertible changes replaced, newest first. */
  public static Map<String, List<String>> collectReplacedSha256s(ChangeQueue changes) {
    Map<String, List<String>> sha256sByName = new TreeMap<>();
    for (Change change : changes.getRevertible().reversed()) {
      for (NetworkDiff.ComponentEdit edit :
          requireNonNull(changes.findDiff(change.getId())).components()) {
        String sha256 = edit.before() == null ? null : edit.before().definition().artifactSha256();
        if (sha256 != null) {
          sha256sByName.computeIfAbsent(edit.name(), _ -> new ArrayList<>()).add(sha256);
        }
      }
    }
    return sha256sByName;
  }

  public boolean isComplete(String sha256) {
    NavigableMap<Integer, Stored> chunks = chunksBySha256.get(sha256);
    return chunks != null
        && chunks.size()
            == Math.ceilDiv(chunks.firstEntry().getValue().chunk().totalBytes(), CHUNK_BYTES);
  }

  public ArtifactChunk getChunk(String sha256, int offset) {
    Stored stored =
        chunksBySha256.getOrDefault(sha256, Collections.emptyNavigableMap()).get(offset);
    return stored == null ? new ArtifactChunk(sha256, -1, offset, new byte[0]) : stored.chunk();
  }

  /** Returns a whole JAR, or throws an {@link ApiException}. */
  public byte[] readJar(String sha256) {
    if (!isComplete(sha256)) {
      throw new ApiException(
          ApiException.Code.NOT_FOUND, "the managers do not store the JAR with SHA-256 " + sha256);
    }
    ByteBuffer jar = ByteBuffer.allocate(getChunk(sha256, 0).totalBytes());
    while (jar.hasRemaining()) {
      jar.put(getChunk(sha256, jar.position()).bytes());
    }
    return jar.array();
  }

  /** Returns the size of the JARs {@code sha256s} once they are complete. */
  public long countBytes(Collection<String> sha256s) {
    return sha256s.stream()
        .distinct()
        .flatMap(sha256 -> Stream.ofNullable(chunksBySha256.get(sha256)))
        .mapToLong(chunks -> chunks.firstEntry().getValue().chunk().totalBytes())
        .sum();
  }

  /** Deletes unused JARs, the least recently uploaded first, until {@code addedSha256} fits. */
  void evictUnused(Supplier<List<String>> usedSha256s, String addedSha256) {
    if (countBytes(chunksBySha256.keySet()) <= MAX_TOTAL_BYTES) {
      return;
    }
    List<String> used = usedSha256s.get();
    List<String> candidates =
        chunksBySha256.values().stream()
            .map(chunks -> chunks.firstEntry().getValue())
            .sorted(Comparator.comparingLong(Stored::logIndex))
            .map(stored -> stored.chunk().sha256())
            .filter(sha256 -> !sha256.equals(addedSha256) && !used.contains(sha256))
            .toList();
    for (String sha256 : candidates) {
      if (countBytes(chunksBySha256.keySet()) > MAX_TOTAL_BYTES) {
        chunksBySha256.remove(sha256);
      }
    }
  }

  List<Stored> getAll() {
    return chunksBySha256.values().stream().flatMap(chunks -> chunks.values().stream()).toList();
  }

  void add(Stored stored) {
    chunksBySha256
        .computeIfAbsent(stored.chunk().sha256(), _ -> new TreeMap<>())
        .put(stored.chunk().offset(), stored);
  }

  void deleteUnused(Supplier<List<String>> usedSha256s, long lastSequence) {
    if (!chunksBySha256.isEmpty()) {
      List<String> used = usedSha256s.get();
      chunksBySha256
          .entrySet()
          .removeIf(
              entry ->
                  !used.contains(entry.getKey())
                      && entry.getValue().firstEntry().getValue().sequence()
                          < lastSequence - GRACE_SUBMISSIONS);
    }
  }
}
