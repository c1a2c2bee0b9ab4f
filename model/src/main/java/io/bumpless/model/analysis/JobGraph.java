package io.bumpless.model.analysis;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.SubstationSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The jobs of one tick in one mode, and the propagation of their bounds along the edges. */
final class JobGraph {
  private final Mode mode;
  private final CostModel costs;
  private final Map<String, Replicas> components = new LinkedHashMap<>();
  private final Map<WorkerDemand, List<Job>> jobsByWorker = new LinkedHashMap<>();
  private final TimeQueue<Job> releasedJobs = new TimeQueue<>();

  /** Each sender, at the next time at which its output may reach another worker. */
  private final TimeQueue<Job> arrivals = new TimeQueue<>();

  JobGraph(
      Mode mode, CostModel costs, Function<String, WorkerDemand> workers, boolean isVotingAllowed) {
    this.mode = mode;
    this.costs = costs;
    for (Mode.Task task : mode.tasks()) {
      Replicas replicas = new Replicas(task, isVotingAllowed);
      components.put(task.name(), replicas);
      long costUs = CostModel.getStepUs(task.spec());
      for (String host : task.hosts()) {
        Job job = new Job(replicas, workers.apply(host), costUs);
        replicas.jobs.add(job);
        jobsByWorker.computeIfAbsent(job.worker, _ -> new ArrayList<>()).add(job);
      }
    }
    jobsByWorker.forEach(WorkerDemand::addMode);
    for (Replicas consumer : components.values()) {
      for (String input : consumer.spec.definition().inputs()) {
        Replicas producer = components.get(input);
        if (producer == null) {
          consumer.substationInputCount++;
        } else {
          consumer.jobs.forEach(receiver -> addEdge(producer, receiver));
        }
      }
    }
  }

  Mode getMode() {
    return mode;
  }

  Collection<Replicas> getComponents() {
    return components.values();
  }

  long getSealedUs() {
    return costs.getSealedUs(mode.timing());
  }

  /**
   * Bounds every job under the workers' assumptions about earlier ticks, and returns the last
   * finish. Jobs are visited in order of release, so a job that has not been visited is known to
   * have a later one.
   *
   * @param faultyZones accepts the index of each zone that may hold the lost worker
   */
  long computeBounds(IntPredicate faultyZones) {
    long sealedUs = getSealedUs();
    jobsByWorker.forEach((worker, jobs) -> worker.startPass(jobs, sealedUs));
    for (Replicas replicas : components.values()) {
      replicas.remoteInputs.forEach(RemoteInput::clearCopies);
      for (Job job : replicas.jobs) {
        job.releaseUs = job.worker.getPreviousReleaseUs(job);
        job.criticalInput = null;
        job.pendingInputCount = replicas.spec.definition().inputs().size();
        for (int index = 0; index < replicas.substationInputCount; index++) {
          addInput(job, sealedUs + costs.getGatewayHopUs(job.worker.zoneIndex), null);
        }
      }
    }
    long lastFinishUs = 0;
    while (!releasedJobs.isEmpty() || !arrivals.isEmpty()) {
      if (arrivals.getFirstTimeUs() < releasedJobs.getFirstTimeUs()) {
        long timeUs = arrivals.getFirstTimeUs();
        deliverCopies(arrivals.removeFirst(), timeUs, faultyZones);
      } else {
        Job job = releasedJobs.removeFirst();
        job.finishUs = job.worker.computeFinishUs(job);
        lastFinishUs = Math.max(lastFinishUs, job.finishUs);
        propagateOutput(job);
      }
    }
    return lastFinishUs;
  }

  /** Returns true if the last bounds exceeded what the workers assumed of earlier ticks. */
  boolean widenAssumptions() {
    boolean isWidened = false;
    for (List<Job> jobs : jobsByWorker.values()) {
      for (Job job : jobs) {
        isWidened |= job.worker.widenAssumption(job);
      }
    }
    return isWidened;
  }

  /** Returns the bound of each substation's cycle. */
  List<CycleBound> getCycleBounds(IntPredicate faultyZones) {
    List<CycleBound> bounds = new ArrayList<>();
    for (SubstationSpec substation : mode.substations()) {
      Job last =
          findDeliveredCopy(requireNonNull(components.get(substation.commandFrom())), faultyZones);
      List<CycleBound.Stage> path = new ArrayList<>();
      for (Job job = last; job != null; job = job.criticalInput) {
        path.add(
            new CycleBound.Stage(
                job.replicas.spec.name(), job.worker.name, job.finishUs - job.releaseUs));
      }
      bounds.add(
          new CycleBound(
              substation.name(), getDeliveryUs(last), mode.timing().deadlineUs(), path.reversed()));
    }
    return bounds;
  }

  /**
   * A local copy needs no vote, so a consumer beside its producer inherits that one's release:
   * their worker stays busy until both have run, so its other work delays the pair once.
   */
  private void propagateOutput(Job job) {
    for (Job receiver : job.replicas.localReaders) {
      if (receiver.worker == job.worker) {
        addInput(receiver, job.releaseUs, job);
      }
    }
    if (!job.replicas.remoteInputs.isEmpty()) {
      arrivals.add(job.finishUs + CostModel.HOP_US, job);
    }
  }

  /** Delivers the copies of {@code sender} that arrive at {@code timeUs}, and enqueues the rest. */
  private void deliverCopies(Job sender, long timeUs, IntPredicate faultyZones) {
    int zoneIndex = sender.worker.zoneIndex;
    boolean mayBeLost = faultyZones.test(zoneIndex);
    long nextArrivalUs = Long.MAX_VALUE;
    for (RemoteInput input : sender.replicas.remoteInputs) {
      long arrivalUs = sender.finishUs + costs.getHopUs(zoneIndex, input.zoneIndex);
      if (arrivalUs > timeUs) {
        nextArrivalUs = Math.min(nextArrivalUs, arrivalUs);
      } else if (arrivalUs == timeUs && input.addCopy(mayBeLost)) {
        addInput(input.receiver, timeUs, sender);
      }
    }
    if (nextArrivalUs != Long.MAX_VALUE) {
      arrivals.add(nextArrivalUs, sender);
    }
  }

  /** Returns the last copy of a command that its substation may have to wait for. */
  private Job findDeliveredCopy(Replicas producer, IntPredicate faultyZones) {
    List<Job> copies = new ArrayList<>(producer.jobs);
    copies.sort(Comparator.comparingLong(this::getDeliveryUs));
    int arrivedCount = 0;
    boolean hasLostCopy = false;
    do {
      hasLostCopy |= faultyZones.test(copies.get(arrivedCount++).worker.zoneIndex);
    } while (!producer.areCopiesSufficient(arrivedCount, hasLostCopy));
    return copies.get(arrivedCount - 1);
  }

  private static void addEdge(Replicas producer, Job receiver) {
    for (Job copy : producer.jobs) {
      if (copy.worker == receiver.worker) {
        producer.localReaders.add(receiver);
        return;
      }
    }
    producer.remoteInputs.add(new RemoteInput(producer, receiver));
  }

  private void addInput(Job job, long arrivalUs, @Nullable Job producer) {
    if (job.addInput(arrivalUs, producer)) {
      releasedJobs.add(job.releaseUs, job);
    }
  }

  private long getDeliveryUs(Job sender) {
    return sender.finishUs + costs.getDeliveryUs(sender.worker.zoneIndex);
  }
}
