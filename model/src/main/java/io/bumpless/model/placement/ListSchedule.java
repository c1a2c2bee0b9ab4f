package io.bumpless.model.placement;

import static io.bumpless.model.plan.Fragments.HOP_US;
import static java.util.Objects.requireNonNull;

import io.bumpless.model.analysis.Mode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one tick by simulating a work-stealing scheduler. An idle processor claims the sources of
 * the most urgent area, and their consumers become ready on the same processor. One without work
 * steals a fragment's worth from the processor that would finish last. An area thus spreads only as
 * far as other processors have nothing else to do.
 */
final class ListSchedule {
  /** Priorities are rounded to, and outputs or steals may wait for, this share of the grain. */
  private static final int TOLERANCE_DIVISOR = 4;

  /** Whom an idle processor helps. */
  enum Stealing {
    /** The areas that it has worked for, and another only if that has more work per processor. */
    CONFINED,

    /** The processor that would finish last, which suits a step that waits for all areas. */
    BALANCED,

    /** One area after another with its sources, so that their long steps overlap other work. */
    STAGGERED
  }

  /**
   * A variant of the heuristic. No variant is best for every graph.
   *
   * @param grainUs the size of a fragment, before neighbors are merged
   */
  record Variant(long grainUs, Stealing stealing) {}

  /** The arrival of {@code task} at {@code processor}, or else a wake-up of that. */
  private record Event(
      long timeUs, int sequence, Processor processor, @Nullable ScheduledTask task) {
    static int compareTimes(Event first, Event second) {
      return first.timeUs != second.timeUs
          ? Long.compare(first.timeUs, second.timeUs)
          : Integer.compare(first.sequence, second.sequence);
    }
  }

  private final Variant variant;
  private final long grainUs;
  private final long toleranceUs;
  private final long usualStepUs;
  private final List<Processor> processors = new ArrayList<>();
  private final List<Processor> openProcessors = new ArrayList<>();
  private final Set<Processor> idleProcessors = new LinkedHashSet<>();

  /** The processors that have a task to steal, and some that had one. */
  private final Set<Processor> possibleVictims = new LinkedHashSet<>();

  /** By vertex index. */
  private final List<ScheduledTask> tasks = new ArrayList<>();

  private final Queue<ScheduledTask> unclaimedSources =
      new PriorityQueue<>(ScheduledTask::compareUrgency);
  private final Map<ScheduledTask, List<ScheduledTask>> sourcesByAnchor = new HashMap<>();
  private final Map<String, Area> areasByGroup = new HashMap<>();
  private final Queue<Event> events = new PriorityQueue<>(Event::compareTimes);
  private int sequence;
  private long nowUs;

  /**
   * Schedules {@code graph}. Each task that has hosts starts on the processor with those, and stays
   * there unless {@code isMovable} accepts it. No processor takes over {@code maxLoadUs} while
   * another has room.
   */
  ListSchedule(
      TaskGraph graph,
      Predicate<Mode.Task> isMovable,
      List<Processor.Capacity> capacities,
      long maxLoadUs,
      Variant variant) {
    this.variant = variant;
    grainUs = variant.grainUs;
    toleranceUs = grainUs / TOLERANCE_DIVISOR;
    usualStepUs = graph.usualStepUs;
    Map<List<String>, Processor> processorsByHosts = addProcessors(capacities, maxLoadUs);
    graph.vertices.forEach(
        vertex -> addTask(vertex, processorsByHosts.get(vertex.task.hosts()), isMovable));
    computePriorities();
    graph.sources.forEach(source -> addSource(tasks.get(source.index)));
    while (!events.isEmpty() || peekUnclaimedSource() != null) {
      handleNextEvents();
    }
  }

  /** Merges consecutive fragments up to {@code maxDurationUs}, wherever that delays none. */
  void mergeFragments(long maxDurationUs) {
    processors.forEach(processor -> processor.mergeFragments(maxDurationUs));
  }

  long getMakespanUs() {
    return listUsedProcessors().mapToLong(processor -> processor.busyUntilUs).max().orElse(0);
  }

  long getMaxLoadUs() {
    return listUsedProcessors().mapToLong(processor -> processor.loadUs).max().orElse(0);
  }

  int getWidth() {
    return openProcessors.size();
  }

  int countFragments() {
    return processors.stream().mapToInt(processor -> processor.fragments.size()).sum();
  }

  /** Returns the count of pairs of a group and a processor that works for it. */
  int countAreaProcessors() {
    return processors.stream().mapToInt(processor -> processor.areas.size()).sum();
  }

  boolean lacksMemory() {
    return openProcessors.stream().anyMatch(Processor::lacksMemory);
  }

  List<Mode.Task> listPlacedTasks() {
    List<Mode.Task> placed = new ArrayList<>(tasks.size());
    for (ScheduledTask task : tasks) {
      PlannedFragment fragment = task.getFragment();
      placed.add(
          task.isFixed
              ? task.vertex.task.withSchedule(task.vertex.task.hosts(), fragment.finishUs)
              : task.vertex.task.withFirstHosts(
                  fragment.processor.capacity.hosts(), fragment.finishUs));
    }
    return placed;
  }

  private Stream<Processor> listUsedProcessors() {
    return processors.stream().filter(processor -> !processor.fragments.isEmpty());
  }

  /** Returns the processors by their hosts. An open one also has each prefix of its hosts. */
  private Map<List<String>, Processor> addProcessors(
      List<Processor.Capacity> capacities, long maxLoadUs) {
    Map<List<String>, Processor> processorsByHosts = new HashMap<>();
    for (Processor.Capacity capacity : capacities) {
      Processor processor = new Processor(capacity, maxLoadUs, usualStepUs);
      processors.add(processor);
      processorsByHosts.putIfAbsent(capacity.hosts(), processor);
      if (capacity.isOpen()) {
        openProcessors.add(processor);
        for (int count = 1; count < capacity.hosts().size(); count++) {
          processorsByHosts.putIfAbsent(capacity.hosts().subList(0, count), processor);
        }
      }
      wakeUp(processor, processor.busyUntilUs);
    }
    return processorsByHosts;
  }

  private void addTask(
      TaskGraph.Vertex vertex, @Nullable Processor home, Predicate<Mode.Task> isMovable) {
    Area area = areasByGroup.computeIfAbsent(vertex.group, _ -> new Area());
    area.remainingUs += vertex.costUs;
    ScheduledTask task = new ScheduledTask(vertex, area, !isMovable.test(vertex.task));
    tasks.add(task);
    for (TaskGraph.Vertex producer : vertex.producers) {
      task.producers.add(tasks.get(producer.index));
      tasks.get(producer.index).consumers.add(task);
    }
    task.home = home;
    if (task.isFixed) {
      bindTask(task, requireNonNull(home));
    }
  }

  private void bindTask(ScheduledTask task, Processor home) {
    task.bindTo(home);
    if (task.getCostUs() > grainUs) {
      home.pendingAnchor = task;
    }
  }

  private void computePriorities() {
    int width = Math.max(1, openProcessors.size());
    for (ScheduledTask task : tasks.reversed()) {
      long belowUs = task.vertex.subtreeUs - task.getCostUs();
      long tailUs = Math.max(Math.min(belowUs, grainUs), belowUs / width);
      for (ScheduledTask consumer : task.consumers) {
        tailUs = Math.max(tailUs, consumer.rankUs);
      }
      task.rankUs = task.getCostUs() + tailUs;
      ScheduledTask anchor = getAnchor(task);
      anchor.priorityUs = Math.max(anchor.priorityUs, task.rankUs - task.rankUs % toleranceUs);
    }
    tasks.forEach(task -> task.priorityUs = getAnchor(task).priorityUs);
  }

  private ScheduledTask getAnchor(ScheduledTask task) {
    return tasks.get(task.vertex.anchor.index);
  }

  /** Returns the home of {@code task}, or else that of its anchor if that is open, or else null. */
  private @Nullable Processor findKnownHome(ScheduledTask task) {
    Processor anchorHome = getAnchor(task).home;
    return task.home == null && anchorHome != null && anchorHome.capacity.isOpen()
        ? anchorHome
        : task.home;
  }

  private void addSource(ScheduledTask source) {
    source.sourceIndex = sequence++;
    Processor home = findKnownHome(source);
    if (home != null) {
      addReadyTask(source, home);
    } else {
      unclaimedSources.add(source);
      sourcesByAnchor.computeIfAbsent(getAnchor(source), _ -> new ArrayList<>()).add(source);
    }
  }

  private void addReadyTask(ScheduledTask task, Processor home) {
    task.queueIndex = sequence++;
    home.addReadyTask(task);
    if (!task.isBound) {
      possibleVictims.add(home);
    }
  }

  private void wakeUp(Processor processor, long timeUs) {
    if (timeUs != processor.wakeUpUs) {
      processor.wakeUpUs = timeUs;
      events.add(new Event(timeUs, sequence++, processor, null));
    }
  }

  private void handleNextEvents() {
    List<Processor> woken = new ArrayList<>();
    if (events.isEmpty()) {
      // Every processor is full, or waits for an anchor that needs the remaining sources.
      woken.add(Collections.min(openProcessors, Comparator.comparingLong(open -> open.loadUs)));
      claimSources(woken.getFirst());
    } else {
      nowUs = events.element().timeUs;
    }
    while (!events.isEmpty() && events.element().timeUs == nowUs) {
      Event event = events.remove();
      if (event.task != null) {
        addReadyTask(event.task, event.processor);
      }
      woken.add(event.processor);
    }
    for (Processor processor : woken) {
      if (processor.busyUntilUs <= nowUs) {
        if (processor.capacity.isOpen()) {
          idleProcessors.add(processor);
        }
        runOwnTasks(processor);
      }
    }
    employIdleProcessors();
  }

  private void runOwnTasks(Processor processor) {
    ScheduledTask own = processor.peekTask(processor);
    if (own != null && !own.isBound && processor.acceptsOtherTasks()) {
      ScheduledTask source = peekUnclaimedSource();
      if (source == null) {
        Processor victim = findVictim();
        if (victim != null
            && getStealableTask(victim).priorityUs > own.priorityUs + grainUs
            && mayJoin(processor, victim)
            && stealTasks(processor, victim)) {
          return;
        }
      } else if (source.priorityUs > own.priorityUs) {
        claimSources(processor);
      }
    }
    while ((own = processor.peekTask(processor)) != null && !processor.hasRoomFor(own)) {
      processor.removeReadyTask(own);
      redirectTask(own);
    }
    if (own != null && isReleased(own, processor)) {
      runFragment(processor, processor, grainUs);
    }
  }

  /** The least loaded processors choose first. */
  private void employIdleProcessors() {
    Processor victim = idleProcessors.isEmpty() ? null : findVictim();
    if (victim == null && peekUnclaimedSource() == null) {
      return;
    }
    List<Processor> idle = new ArrayList<>(idleProcessors);
    idle.removeIf(processor -> !processor.acceptsOtherTasks());
    idle.sort(Comparator.comparingLong(processor -> processor.loadUs));
    for (Processor processor : idle) {
      if (peekUnclaimedSource() != null) {
        claimSources(processor);
        runOwnTasks(processor);
        victim = peekUnclaimedSource() == null ? findVictim() : null;
      } else if (victim != null && helpOthers(processor, victim)) {
        victim = findVictim();
      }
    }
  }

  /** Steals from {@code victim}, or from a processor of its own areas. Returns true if it did. */
  private boolean helpOthers(Processor thief, Processor victim) {
    Processor neighbor = variant.stealing == Stealing.CONFINED ? findNeighbor(thief) : null;
    return neighbor != null
        ? stealTasks(thief, neighbor)
        : mayJoin(thief, victim) && stealTasks(thief, victim);
  }

  /** Returns the victim among those whose next task is in an area of {@code thief}, or null. */
  private @Nullable Processor findNeighbor(Processor thief) {
    List<Processor> neighbors = new ArrayList<>();
    for (Area area : thief.areas) {
      if (area.remainingUs > 0) {
        for (Processor processor : area.processors) {
          ScheduledTask task = processor.peekTask(null);
          if (task != null && task.area.equals(area)) {
            neighbors.add(processor);
          }
        }
      }
    }
    return chooseVictim(neighbors);
  }

  private boolean mayJoin(Processor thief, Processor victim) {
    Area area = getStealableTask(victim).area;
    long ownShareUs = 0;
    for (Area own : thief.areas) {
      ownShareUs += own.getShareUs(0);
    }
    return variant.stealing != Stealing.CONFINED
        || area.processors.contains(thief)
        || area.getShareUs(1) > ownShareUs + grainUs / 2;
  }

  private @Nullable ScheduledTask peekUnclaimedSource() {
    while (!unclaimedSources.isEmpty() && unclaimedSources.element().home != null) {
      unclaimedSources.remove();
    }
    return unclaimedSources.peek();
  }

  /**
   * Gives {@code processor} the most urgent sources, with all that share their anchors, until it
   * has half a grain of work. A long anchor stays with its sources.
   */
  private void claimSources(Processor processor) {
    long claimedUs = 0;
    while (claimedUs < grainUs / 2 && peekUnclaimedSource() != null) {
      ScheduledTask anchor = getAnchor(unclaimedSources.element());
      claimedUs += anchor.vertex.subtreeUs;
      if (anchor.home == null && anchor.getCostUs() > grainUs && processor.hasRoomFor(anchor)) {
        bindTask(anchor, processor);
      }
      for (ScheduledTask source : requireNonNull(sourcesByAnchor.remove(anchor))) {
        addReadyTask(source, processor);
        claimedUs += source.equals(anchor) ? 0 : source.vertex.branchUs;
      }
    }
  }

  /** Returns the processor that most needs help, or null if none has enough of a backlog. */
  private @Nullable Processor findVictim() {
    possibleVictims.removeIf(processor -> processor.peekTask(null) == null);
    return chooseVictim(possibleVictims);
  }

  private @Nullable Processor chooseVictim(Collection<Processor> candidates) {
    Processor victim = null;
    long victimBacklogUs = 0;
    for (Processor processor : candidates) {
      ScheduledTask task = getStealableTask(processor);
      long backlogUs = processor.getBacklogUs(task, nowUs);
      if (backlogUs > toleranceUs
          && (victim == null
              || isMoreUrgent(task, backlogUs, getStealableTask(victim), victimBacklogUs))) {
        victim = processor;
        victimBacklogUs = backlogUs;
      }
    }
    return victim;
  }

  private boolean isMoreUrgent(
      ScheduledTask task, long backlogUs, ScheduledTask other, long otherBacklogUs) {
    long leadUs = task.priorityUs - other.priorityUs;
    if (Math.abs(leadUs) > grainUs
        || (variant.stealing == Stealing.STAGGERED && (isSource(task) || isSource(other)))) {
      return ScheduledTask.compareUrgency(task, other) < 0;
    }
    return leadUs + backlogUs > otherBacklogUs;
  }

  private static boolean isSource(ScheduledTask task) {
    return task.producers.isEmpty();
  }

  private static ScheduledTask getStealableTask(Processor victim) {
    return requireNonNull(victim.peekTask(null));
  }

  /** Takes up to half of the backlog of {@code victim}. Returns false if it cannot start now. */
  private boolean stealTasks(Processor thief, Processor victim) {
    ScheduledTask task = getStealableTask(victim);
    if (thief.equals(victim) || !thief.hasRoomFor(task) || !isReleased(task, thief)) {
      return false;
    }
    long backlogUs = victim.getBacklogUs(task, nowUs) + task.vertex.branchUs;
    runFragment(thief, victim, Math.clamp(backlogUs / 2, grainUs / 2, grainUs));
    return true;
  }

  /** Returns true if {@code task} can start on {@code processor} now, or else wakes that then. */
  private boolean isReleased(ScheduledTask task, Processor processor) {
    long releaseUs = processor.getReleaseUs(task);
    if (releaseUs > nowUs) {
      wakeUp(processor, releaseUs);
    }
    return releaseUs <= nowUs;
  }

  /** Passes on a task for which its home has no room. If no processor has any, one must run it. */
  private void redirectTask(ScheduledTask task) {
    Processor processor = findLeastLoaded(task);
    if (!processor.hasRoomFor(task)) {
      task.bindTo(processor);
    }
    events.add(new Event(nowUs, sequence++, processor, task));
  }

  private Processor findLeastLoaded(ScheduledTask task) {
    return Collections.min(
        openProcessors,
        Comparator.<Processor, Boolean>comparing(processor -> !processor.hasMemoryFor(task))
            .thenComparingLong(processor -> processor.loadUs));
  }

  private void runFragment(Processor processor, Processor owner, long limitUs) {
    ScheduledTask first = requireNonNull(owner.peekTask(processor));
    owner.removeReadyTask(first);
    PlannedFragment fragment = new PlannedFragment(processor, nowUs);
    FragmentBuilder builder =
        new FragmentBuilder(fragment, owner, limitUs, toleranceUs, usualStepUs);
    builder.addTasks(first);
    processor.fragments.add(fragment);
    processor.busyUntilUs = fragment.finishUs;
    idleProcessors.remove(processor);
    builder.deferredTasks.forEach(this::sendToHome);
    wakeUp(processor, fragment.finishUs);
  }

  /** Makes {@code task}, whose producers are all scheduled, ready when their outputs arrive. */
  private void sendToHome(ScheduledTask task) {
    Processor home = findKnownHome(task);
    if (home == null) {
      home = task.findClosestProcessor();
      home = home.capacity.isOpen() ? home : findLeastLoaded(task);
    }
    long remoteUs = task.getInputsFinishUs(home);
    long arrivalUs =
        Math.max(task.getInputsFinishUs(null), remoteUs == 0 ? 0 : remoteUs + HOP_US + usualStepUs);
    events.add(new Event(arrivalUs, sequence++, home, task));
  }
}
