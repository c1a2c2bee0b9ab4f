package io.bumpless.manager.state;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where a component runs. A move or repair first adds {@code targets} to {@code hosts}, and drops
 * the other hosts once every target has caught up.
 *
 * @param archives workers without a replica that hold its snapshots
 */
public record Hosting(List<String> hosts, List<String> targets, List<String> archives) {
  public static final Hosting NONE = new Hosting(List.of(), List.of(), List.of());

  /** Starts replicas on {@code newTargets}, and stops none. */
  public Hosting addTargets(List<String> newTargets) {
    return new Hosting(unite(hosts, newTargets), newTargets, subtract(archives, newTargets));
  }

  /**
   * Stops the replicas outside the targets. Their workers keep their snapshots until the next cut.
   */
  public Hosting dropSurplusHosts() {
    List<String> surplus = subtract(hosts, targets);
    return new Hosting(subtract(hosts, surplus), targets, unite(archives, surplus));
  }

  public Hosting withArchives(List<String> newArchives) {
    return new Hosting(hosts, targets, newArchives);
  }

  /** Returns the hosts, then the archives. */
  public List<String> getHolders() {
    return unite(hosts, archives);
  }

  private static List<String> unite(List<String> first, List<String> second) {
    return first.containsAll(second)
        ? first
        : Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  private static List<String> subtract(List<String> names, List<String> removed) {
    return names.stream().filter(name -> !removed.contains(name)).toList();
  }
}
