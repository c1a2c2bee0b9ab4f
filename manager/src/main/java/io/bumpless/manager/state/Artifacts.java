package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Since;
import io.bumpless.model.plan.NetworkDiff;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The list of uploaded JARs. Their content is in files beside the log. Releases before format 4
 * kept it here, in chunks, and such a JAR stays inline until a majority of managers has its file.
 */
public final class Artifacts {
  public static final long MAX_TOTAL_BYTES = 4L << 30;
  private static final long MAX_INLINE_TOTAL_BYTES = 256L << 20;
  private static final int INLINE_CHUNK_BYTES = 128 * 1024;

  /**
   * A JAR that nothing names is kept for this many submissions, as it is uploaded before its
   * change.
   */
  private static final int GRACE_SUBMISSIONS = 16;

  /** Part of an inline JAR. */
  public record ArtifactChunk(String sha256, int totalBytes, int offset, byte[] bytes) {}

  /**
   * A chunk, the count of changes submitted before it, and the index of its log entry.
   *
   * @param isFile true if the chunk is empty, and stands for the whole file
   */
  record Stored(
      ArtifactChunk chunk, long sequence, @Since(3) long logIndex, @Since(4) boolean isFile) {
    static Stored ofFile(LogEntry.AddArtifact file, long sequence, long logIndex) {
      return new Stored(
          new ArtifactChunk(file.sha256(), file.sizeBytes(), 0, new byte[0]),
          sequence,
          logIndex,
          true);
    }
  }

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
        && (isFile(sha256)
            || chunks.size()
                == Math.ceilDiv(
                    chunks.firstEntry().getValue().chunk().totalBytes(), INLINE_CHUNK_BYTES));
  }

  public boolean isFile(String sha256) {
    NavigableMap<Integer, Stored> chunks = chunksBySha256.get(sha256);
    return chunks != null && chunks.firstEntry().getValue().isFile();
  }

  /** Returns the hashes of the complete JARs, sorted. */
  public List<String> listSha256s() {
    return chunksBySha256.keySet().stream().filter(this::isComplete).toList();
  }

  /** Returns the content of a complete JAR that is inline, in order. */
  public List<byte[]> listInlineChunks(String sha256) {
    return requireNonNull(chunksBySha256.get(sha256)).values().stream()
        .map(stored -> stored.chunk().bytes())
        .toList();
  }

  /** Returns the index of the entry that has added the newest JAR, or 0. */
  public long getLastLogIndex() {
    return chunksBySha256.values().stream()
        .mapToLong(chunks -> chunks.lastEntry().getValue().logIndex())
        .max()
        .orElse(0);
  }

  /** Returns the size of the JARs {@code sha256s} once they are complete. */
  public long countBytes(Collection<String> sha256s) {
    return sha256s.stream()
        .distinct()
        .flatMap(sha256 -> Stream.ofNullable(chunksBySha256.get(sha256)))
        .mapToLong(chunks -> chunks.firstEntry().getValue().chunk().totalBytes())
        .sum();
  }

  /**
   * Adds a JAR or a chunk, and deletes unused JARs, the least recently uploaded first, until it
   * fits.
   */
  void addStored(Stored added, Supplier<List<String>> usedSha256s) {
    add(added);
    String addedSha256 = added.chunk().sha256();
    long maxTotalBytes = added.isFile() ? MAX_TOTAL_BYTES : MAX_INLINE_TOTAL_BYTES;
    if (countBytes(chunksBySha256.keySet()) <= maxTotalBytes) {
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
      if (countBytes(chunksBySha256.keySet()) > maxTotalBytes) {
        chunksBySha256.remove(sha256);
      }
    }
  }

  List<Stored> getAll() {
    return chunksBySha256.values().stream().flatMap(chunks -> chunks.values().stream()).toList();
  }

  private void add(Stored stored) {
    if (stored.isFile()) {
      chunksBySha256.remove(stored.chunk().sha256());
    }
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
