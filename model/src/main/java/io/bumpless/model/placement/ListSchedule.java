package io.bumpless.model.placement;

import static io.bumpless.model.plan.Fragments.HOP_US;
import static java.util.Objects.requireNonNull;

import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import java.util.*;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Prototype. */
final class ListSchedule {
  record Parameters(long grainUs, long minBacklogUs, long maxLoadUs) {}

  private record Event(long timeUs, int sequence, Processor processor, @Nullable ScheduledTask task) {}

  private final Parameters parameters;
  private final long grainUs;
  private final List<Processor> processors = new ArrayList<>();
  private final List<Processor> openProcessors = new ArrayList<>();
  private final List<ScheduledTask> tasks = new ArrayList<>();
  private final Queue<Event> events =
      new PriorityQueue<>(
          (first, second) ->
              first.timeUs != second.timeUs
                  ? Long.compare(first.timeUs, second.timeUs)
                  : Integer.compare(first.sequence, second.sequence));
  private final Queue<ScheduledTask> unclaimed = new PriorityQueue<>();
  private final Map<TaskGraph.Vertex, List<ScheduledTask>> sourcesByAnchor = new HashMap<>();
  private final Set<Processor> idle = new LinkedHashSet<>();
  private int sequence;
  private long nowUs;
  long makespanUs;
  int fragmentCount;
  private final long minBlockingUs;
  private long maxLoadUs;

  ListSchedule(
      TaskGraph graph,
      Predicate<Mode.Task> isMovable,
      List<Processor.Capacity> capacities,
      Parameters parameters) {
    this.parameters = parameters;
    grainUs = parameters.grainUs;
    maxLoadUs = parameters.maxLoadUs;
    long[] costs = graph.vertices.stream().mapToLong(v -> v.costUs).sorted().toArray();
    minBlockingUs = Math.max(CostModel.SLICE_US, costs[costs.length * 9 / 10]);
    Map<List<String>, Processor> byHosts = new HashMap<>();
    for (Processor.Capacity capacity : capacities) {
      Processor processor = new Processor(capacity, processors.size(), minBlockingUs);
      processors.add(processor);
      for (int count = 1; count <= capacity.hosts().size(); count++) {
        byHosts.putIfAbsent(capacity.hosts().subList(0, count), processor);
      }
      if (capacity.isOpen()) openProcessors.add(processor);
      addEvent(processor.busyUntilUs, processor, null);
    }
    for (TaskGraph.Vertex vertex : graph.vertices) {
      ScheduledTask task = new ScheduledTask(vertex);
      tasks.add(task);
      for (TaskGraph.Vertex producer : vertex.producers) {
        task.producers.add(tasks.get(producer.index));
        tasks.get(producer.index).consumers.add(task);
      }
      task.home = byHosts.get(vertex.task.hosts());
      if (!isMovable.test(vertex.task)) bind(task, requireNonNull(task.home));
    }
    computePriorities();
    for (TaskGraph.Vertex source : graph.sources) {
      ScheduledTask task = tasks.get(source.index);
      task.sourceIndex = sequence++;
      Processor home = task.home != null ? task.home : tasks.get(source.anchor.index).home;
      if (home != null && (task.home != null || home.capacity.isOpen())) {
        enqueue(task, home);
      } else {
        unclaimed.add(task);
        sourcesByAnchor.computeIfAbsent(source.anchor, _ -> new ArrayList<>()).add(task);
      }
    }
    for (ScheduledTask task : tasks) {
      if (task.isBound && task.getCostUs() > grainUs && task.home != null) task.home.pendingAnchor = task;
    }
    while (!events.isEmpty()) {
      nowUs = events.element().timeUs;
      List<Processor> woken = new ArrayList<>();
      while (!events.isEmpty() && events.element().timeUs == nowUs) {
        Event event = events.remove();
        if (event.task != null) enqueue(event.task, event.processor);
        woken.add(event.processor);
      }
      dispatch(woken);
    }
  }

  private void bind(ScheduledTask task, Processor home) {
    task.home = home;
    task.isBound = true;
    home.reserveResources(task);
  }

  private void computePriorities() {
    int width = Math.max(1, openProcessors.size());
    long[] groupRanks = new long[tasks.size()];
    for (ScheduledTask task : tasks.reversed()) {
      long belowUs = task.vertex.subtreeUs - task.getCostUs();
      long tailUs = Math.max(Math.min(belowUs, grainUs), belowUs / width);
      for (ScheduledTask consumer : task.consumers) tailUs = Math.max(tailUs, consumer.rankUs);
      task.rankUs = task.getCostUs() + tailUs;
      groupRanks[task.vertex.anchor.index] = Math.max(groupRanks[task.vertex.anchor.index], task.rankUs);
    }
    long quantumUs = Math.max(1, grainUs / Integer.getInteger("q", 4));
    for (ScheduledTask task : tasks) task.priority = groupRanks[task.vertex.anchor.index] / quantumUs * quantumUs;
  }

  private long getWeightUs(ScheduledTask task) {
    return Math.max(task.getCostUs(), Math.min(grainUs, task.vertex.subtreeUs));
  }

  private void enqueue(ScheduledTask task, Processor home) {
    task.home = home;
    task.queueIndex = sequence++;
    home.getQueue(task).add(task);
    home.queuedUs += getWeightUs(task);
  }

  private void dequeue(ScheduledTask task, Processor home) {
    home.getQueue(task).remove();
    home.queuedUs -= getWeightUs(task);
  }

  private void addEvent(long timeUs, Processor processor, @Nullable ScheduledTask task) {
    events.add(new Event(timeUs, sequence++, processor, task));
  }

  private boolean isFull(Processor processor) {
    return processor.loadUs >= maxLoadUs;
  }

  private boolean mayTakeForeign(Processor processor) {
    return processor.capacity.isOpen() && processor.pendingAnchor == null && !isFull(processor);
  }

  private void dispatch(List<Processor> woken) {
    for (Processor processor : woken) {
      if (processor.busyUntilUs <= nowUs) {
        idle.add(processor);
        runOwn(processor);
      }
    }
    List<Processor> thieves = new ArrayList<>();
    for (Processor p : idle) if (mayTakeForeign(p)) thieves.add(p);
    if (thieves.isEmpty()) return;
    thieves.sort(Comparator.comparingLong(p -> p.loadUs));
    Processor victim = findVictim();
    for (Processor thief : thieves) {
      if (peekUnclaimed() != null) {
        claim(thief);
        runOwn(thief);
        victim = findVictim();
      } else if (victim == null) {
        break;
      } else if (steal(thief, victim)) {
        victim = findVictim();
      }
    }
  }

  private @Nullable ScheduledTask peekUnclaimed() {
    while (!unclaimed.isEmpty() && unclaimed.element().home != null) unclaimed.remove();
    return unclaimed.peek();
  }

  private void claim(Processor processor) {
    ScheduledTask anchor = tasks.get(unclaimed.element().vertex.anchor.index);
    requireNonNull(sourcesByAnchor.remove(anchor.vertex)).forEach(source -> enqueue(source, processor));
    if (anchor.home == null && anchor.getCostUs() > grainUs && processor.hasMemoryFor(anchor)
        && processor.loadUs + anchor.getCostUs() <= maxLoadUs) {
      bind(anchor, processor);
      processor.pendingAnchor = anchor;
    }
  }

  private void runOwn(Processor processor) {
    ScheduledTask own = processor.peekTask();
    if (own == null) return;
    if (mayTakeForeign(processor) && !own.isBound) {
      ScheduledTask source = peekUnclaimed();
      if (source != null && source.priority > own.priority) {
        claim(processor);
        own = requireNonNull(processor.peekTask());
      } else if (source == null) {
        Processor victim = findVictim();
        if (victim != null && victim.stealableTasks.element().priority > own.priority + grainUs * Integer.getInteger("m", 100) / 100 && steal(processor, victim)) return;
      }
    }
    long releaseUs = processor.getReleaseUs(own);
    if (releaseUs > nowUs) {
      addEvent(releaseUs, processor, null);
      return;
    }
    runFragment(processor, processor, grainUs);
  }

  private long getBacklogUs(Processor processor) {
    ScheduledTask top = processor.stealableTasks.element();
    long startUs = Math.max(processor.busyUntilUs, processor.getReleaseUs(top));
    return Math.max(0, startUs - nowUs) + processor.getDurationUs(processor.queuedUs - getWeightUs(top));
  }

  private @Nullable Processor findVictim() {
    Processor victim = null;
    for (Processor processor : processors) {
      ScheduledTask top = processor.stealableTasks.peek();
      if (top != null
          && (victim == null || top.compareTo(victim.stealableTasks.element()) < 0)
          && getBacklogUs(processor) > parameters.minBacklogUs) victim = processor;
    }
    return victim;
  }

  private boolean steal(Processor thief, Processor victim) {
    ScheduledTask top = victim.stealableTasks.element();
    if (thief.equals(victim) || !hasRoom(thief, top)) return false;
    long releaseUs = thief.getReleaseUs(top);
    if (releaseUs > nowUs) {
      if (releaseUs != thief.retryUs) { thief.retryUs = releaseUs; addEvent(releaseUs, thief, null); }
      return false;
    }
    runFragment(thief, victim, Math.min(grainUs, Math.max(grainUs / 2, (getBacklogUs(victim) + getWeightUs(top)) / 2)));
    return true;
  }

  private boolean hasRoom(Processor processor, ScheduledTask task) {
    return task.isBound || (processor.hasMemoryFor(task) && processor.loadUs + processor.getDurationUs(task.getCostUs()) <= maxLoadUs);
  }

  private Processor findRoomiest(ScheduledTask task) {
    return Collections.min(openProcessors,
        Comparator.<Processor, Boolean>comparing(p -> !p.hasMemoryFor(task)).thenComparingLong(p -> p.loadUs));
  }

  private void runFragment(Processor processor, Processor owner, long limitUs) {
    boolean isStolen = !processor.equals(owner);
    ScheduledTask task = requireNonNull(isStolen ? owner.stealableTasks.peek() : owner.peekTask());
    dequeue(task, owner);
    if (!hasRoom(processor, task)) {
      Processor other = findRoomiest(task);
      if (hasRoom(other, task) && !other.equals(processor)) {
        // Its siblings follow.
        addEvent(nowUs, other, task);
      } else {
        if (other.hasMemoryFor(task)) maxLoadUs = Math.max(maxLoadUs, other.loadUs + task.getCostUs()) + grainUs;
        bind(task, other);
        addEvent(nowUs, other, task);
      }
      addEvent(nowUs, processor, null);
      return;
    }
    List<ScheduledTask> members = new ArrayList<>();
    Deque<ScheduledTask> enabled = new ArrayDeque<>();
    List<ScheduledTask> deferred = new ArrayList<>();
    long costUs = 0;
    long urgencyUs = 0;
    long toleranceUs = grainUs * Integer.getInteger("t", 50) / 100;
    while (task != null) {
      members.add(task);
      task.processor = processor;
      if (!task.isBound) processor.reserveResources(task);
      if (task.equals(processor.pendingAnchor)) processor.pendingAnchor = null;
      costUs += task.getCostUs();
      List<ScheduledTask> ready = new ArrayList<>();
      for (ScheduledTask consumer : task.consumers) {
        if (--consumer.pendingInputCount == 0) {
          consumer.sourceIndex = task.sourceIndex;
          ready.add(consumer);
        } else {
          urgencyUs = Math.max(urgencyUs, consumer.rankUs);
        }
      }
      if (ready.size() > 1 && costUs + task.vertex.subtreeUs - task.getCostUs() > limitUs + toleranceUs) {
        urgencyUs = Math.max(urgencyUs, task.rankUs - task.getCostUs());
      }
      ready.sort(Comparator.comparingLong(c -> -c.priority));
      ready.reversed().forEach(enabled::push);
      task = null;
      while (task == null) {
        boolean isEnabled = !enabled.isEmpty();
        ScheduledTask next = isEnabled ? enabled.pop() : isStolen ? owner.stealableTasks.peek() : owner.peekTask();
        if (next == null && !isStolen && mayTakeForeign(processor) && peekUnclaimed() != null && costUs < limitUs / 2) {
          claim(processor);
          continue;
        }
        if (next == null) break;
        // A chain continues past the limit, since its rest would otherwise be a fragment of its own.
        long roomUs = limitUs - costUs + (isEnabled ? toleranceUs : 0);
        boolean fits = (isEnabled ? next.getCostUs() : Math.min(getWeightUs(next), next.getCostUs() + limitUs / 2)) <= roomUs
            && next.rankUs + toleranceUs >= urgencyUs
            && (next.home == null ? processor.capacity.isOpen() : next.home.equals(processor) || (!next.isBound && next.home.equals(owner)))
            && processor.getReleaseUs(next) <= nowUs
            && hasRoom(processor, next);
        if (fits) {
          task = next;
          if (!isEnabled) dequeue(next, owner);
        } else if (isEnabled) {
          deferred.add(next);
          urgencyUs = Math.max(urgencyUs, next.rankUs);
        } else break;
      }
    }
    long finishUs = nowUs + processor.getDurationUs(costUs);
    for (ScheduledTask member : members) member.finishUs = finishUs;
    processor.busyUntilUs = finishUs;
    makespanUs = Math.max(makespanUs, finishUs);
    fragmentCount++;
    idle.remove(processor);
    for (ScheduledTask next : deferred) {
      Processor home = next.home;
      if (home == null) home = tasks.get(next.vertex.anchor.index).home;
      if (home == null || (next.home == null && !home.capacity.isOpen())) home = requireNonNull(next.findClosestProducer().processor);
      if (next.home == null && !home.capacity.isOpen()) home = findRoomiest(next);
      addEvent(Math.max(next.getInputsFinishUs(), next.getRemoteArrivalUs(home) == 0 ? 0 : next.getRemoteArrivalUs(home) + minBlockingUs), home, next);
    }
    addEvent(finishUs, processor, null);
  }

  long getMaxLoadUs() {
    return openProcessors.stream().mapToLong(p -> p.loadUs).max().orElse(0);
  }

  boolean lacksMemory() {
    return openProcessors.stream().anyMatch(p -> p.freeBytes < Math.min(0, p.capacity.freeBytes()));
  }

  List<Mode.Task> listPlacedTasks() {
    List<Mode.Task> placed = new ArrayList<>();
    for (ScheduledTask scheduled : tasks) {
      Mode.Task task = scheduled.vertex.task;
      List<String> hosts = requireNonNull(scheduled.processor).capacity.hosts();
      placed.add(task.withSchedule(hosts.size() <= task.spec().replicas() ? hosts : List.copyOf(hosts.subList(0, task.spec().replicas())), scheduled.finishUs));
    }
    return placed;
  }
}
