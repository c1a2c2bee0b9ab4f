package io.bumpless.manager.planning;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.plan.Placement;
import io.bumpless.model.plan.Regions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs the schedulability and memory analysis on the placement that a change would have. */
final class AdmissionCheck {
  private final PlanRequest request;
  private final Map<String, Mode.Task> oldTasks = new LinkedHashMap<>();
  private final Map<String, Mode.Task> newTasks = new LinkedHashMap<>();

  AdmissionCheck(PlanRequest request, List<Transition.Edit> edits) {
    this.request = request;
    for (DeployedComponent component : request.desired().deployment().components().values()) {
      if (!component.isRemoved()) {
        oldTasks.put(
            component.spec().name(),
            new Mode.Task(
                component.spec(),
                component.hosting().targets(),
                request.observation().getStateBytes(component),
                component.profile().stateFormat()));
      }
    }
    newTasks.putAll(oldTasks);
    // Removals apply first, because replacing a state adds the name again.
    edits.stream().sorted(Comparator.comparing(edit -> !edit.isRemoval())).forEach(this::applyEdit);
  }

  /**
   * Returns the verdict. A fault in progress is no reason to refuse: a deadline that would hold
   * with every worker up gives only a warning.
   */
  Admission analyzeChange(Regions regions) {
    if (newTasks.values().stream().anyMatch(task -> task.hosts().isEmpty())) {
      return Admission.createRefusal("no worker is up and undrained");
    }
    Admission admission = analyzeTasks(oldTasks.values(), newTasks.values());
    Set<String> workers = new HashSet<>(request.topology().getNames(NodeRole.WORKER));
    request.desired().drainedNodes().forEach(workers::remove);
    if (admission.deadlineRefusals().isEmpty()
        || workers.stream().allMatch(request.observation()::isUp)) {
      return admission;
    }
    List<Mode.Task> repaired = placeAgain(workers, regions);
    return analyzeTasks(List.of(), repaired).deadlineRefusals().isEmpty()
        ? admission.waiveDeadlines("while workers are down")
        : admission;
  }

  private Admission analyzeTasks(Collection<Mode.Task> before, Collection<Mode.Task> after) {
    Network running = request.desired().deployment().network();
    Network network = request.network();
    return Admission.analyzeChange(
        request.topology(),
        before.isEmpty()
            ? new Mode(network.timing(), List.of(), List.of())
            : new Mode(running.timing(), running.substations(), List.copyOf(before)),
        new Mode(network.timing(), network.substations(), List.copyOf(after)));
  }

  private void applyEdit(Transition.Edit edit) {
    String name = edit.spec().name();
    Mode.Task old = oldTasks.get(name);
    if (edit.isRemoval()) {
      newTasks.remove(name);
    } else {
      newTasks.put(
          name,
          new Mode.Task(
              edit.spec(),
              old != null && edit.targets().isEmpty() ? old.hosts() : edit.targets(),
              Math.max(edit.profile().stateBytes(), old == null ? 0 : old.stateBytes()),
              // Like a migrated state, a replaced one is held beside the old until the switch.
              edit.profile().stateFormat()
                  + (request.resetNames().contains(name) ? " (replaced)" : "")));
    }
  }

  private List<Mode.Task> placeAgain(Set<String> workers, Regions regions) {
    List<Mode.Task> tasks = new ArrayList<>(newTasks.values());
    tasks.sort(Comparator.comparing(task -> regions.getKey(task.name())));
    List<Placement.Request> requests = new ArrayList<>();
    for (Mode.Task task : tasks) {
      String regionKey = regions.getKey(task.name());
      requests.add(new Placement.Request(task.spec(), task.stateBytes(), List.of(), regionKey));
    }
    Iterator<List<String>> hosts =
        Placement.chooseHosts(request.topology(), workers, request.network().timing(), requests)
            .iterator();
    tasks.replaceAll(task -> task.withHosts(hosts.next()));
    return tasks;
  }
}
