package io.bumpless.model.plan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Partitions a placed region into fragments, which are what workers schedule. A fragment starts
 * when all its inputs have arrived, and sends its outputs when it ends.
 *
 * <p>Placement plans when each step's fragment ends, and steps with the same hosts and the same
 * planned finish form one fragment. After a later edit or move, a step may read an input that is
 * not planned earlier. The step is then postponed to just after that input. So every edge between
 * fragments leads to a later one, and no edit can make them form a loop.
 */
public final class Fragments {
  /** Sending a frame from one process to another, beyond any declared link delay. */
  public static final long HOP_US = 200;

  /**
   * A component on its workers.
   *
   * @param inputs same-tick inputs; a name that is not a step is a sealed input
   * @param hosts compared as a set
   * @param plannedFinishUs from the seal to the end of its fragment, in the planned schedule
   * @param hasLongPeriod true for a slow component, which is a fragment of its own
   */
  public record Step(
      String name,
      List<String> inputs,
      List<String> hosts,
      long plannedFinishUs,
      boolean hasLongPeriod) {

    /** Creates a step of every tick. */
    public Step(String name, List<String> inputs, List<String> hosts, long plannedFinishUs) {
      this(name, inputs, hosts, plannedFinishUs, false);
    }
  }

  /**
   * Steps with the same hosts, in execution order.
   *
   * @param priority the negated planned finish. The highest runs first, across regions too. It
   *     exceeds the priority of every consumer.
   */
  public record Fragment(List<Step> steps, long priority) {}

  /** {@code slowName} is empty for the steps of every tick. */
  private record Key(long finishUs, Set<String> hosts, String slowName) {}

  private Fragments() {}

  /** Returns the finish of a step that is planned for {@code finishUs}, given one of its inputs. */
  public static long postponeFinish(long finishUs, long inputFinishUs, boolean mayShareFragment) {
    return Math.max(finishUs, inputFinishUs + (mayShareFragment ? 0 : 1));
  }

  /**
   * Returns the fragments of one region by descending priority, which is a topological order. The
   * result does not depend on the order of {@code steps}.
   *
   * @throws IllegalArgumentException if the inputs form a loop
   */
  public static List<Fragment> partition(Collection<Step> steps) {
    Map<List<String>, Set<String>> hostSets = new HashMap<>();
    Map<String, Key> keysByName = HashMap.newHashMap(steps.size());
    Map<Key, Fragment> fragments = new LinkedHashMap<>();
    for (Step step : TopologicalOrder.sort(steps, Step::name, Step::inputs)) {
      Set<String> hosts = hostSets.computeIfAbsent(step.hosts, Set::copyOf);
      long finishUs = step.plannedFinishUs;
      for (String input : step.inputs) {
        Key producer = keysByName.get(input);
        if (producer != null) {
          finishUs =
              postponeFinish(
                  finishUs, producer.finishUs, producer.hosts.equals(hosts) && !step.hasLongPeriod);
        }
      }
      Key key = new Key(finishUs, hosts, step.hasLongPeriod ? step.name : "");
      keysByName.put(step.name, key);
      fragments
          .computeIfAbsent(key, _ -> new Fragment(new ArrayList<>(), -key.finishUs))
          .steps
          .add(step);
    }
    return fragments.values().stream()
        .sorted(Comparator.comparingLong(Fragment::priority).reversed())
        .toList();
  }
}
