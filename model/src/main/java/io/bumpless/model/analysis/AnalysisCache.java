package io.bumpless.model.analysis;

import io.bumpless.model.Topology;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/**
 * The job graphs of the latest modes. A change of versions, parameters or step times keeps every
 * fragment, so its analysis reuses the graph and takes time by fragments instead of components. No
 * result depends on what is cached. One thread at a time may use it.
 */
public final class AnalysisCache {
  /** The modes before and after a change, each with and without the changes in progress. */
  private static final int MAX_ENTRY_COUNT = 4;

  /** The most recently used is first. */
  private final Deque<ModeAnalysis> entries = new ArrayDeque<>();

  private long missCount;

  /** Returns how often a job graph had to be built. */
  public long getMissCount() {
    return missCount;
  }

  /** Returns the analysis of {@code mode}, which is valid until the next call. */
  ModeAnalysis getAnalysis(Topology topology, Mode mode) {
    for (Iterator<ModeAnalysis> iterator = entries.iterator(); iterator.hasNext(); ) {
      ModeAnalysis entry = iterator.next();
      if (entry.switchTo(topology, mode)) {
        iterator.remove();
        entries.addFirst(entry);
        return entry;
      }
    }
    missCount++;
    if (entries.size() == MAX_ENTRY_COUNT) {
      entries.removeLast();
    }
    entries.addFirst(new ModeAnalysis(topology, mode));
    return entries.getFirst();
  }
}
