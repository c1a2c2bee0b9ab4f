package io.bumpless.manager.assignment;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.plan.Fragments;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * When each component finishes in each epoch since its cut, by the rule of {@link Fragments}. An
 * edit is followed downstream only as far as it changes a finish.
 */
final class StepGraph {
  /**
   * The components of one connected part that share a stage form a fragment.
   *
   * @param slowStreamId the only component of the stage if that is slow; else 0
   */
  record Stage(int regionId, List<String> hosts, long finishUs, int slowStreamId) {}

  /** The epochs from {@code firstEpoch} to before {@code endEpoch}. */
  record Span(long firstEpoch, long endEpoch, Revision revision, Stage stage) {}

  /** The spans of one component before and after a recomputation. */
  record SpanEdit(int streamId, List<Span> before, List<Span> after) {}

  /** One component. */
  private static final class Vertex {
    final ComponentTimeline timeline;
    List<Span> spans;

    Vertex(ComponentTimeline timeline, List<Span> spans) {
      this.timeline = timeline;
      this.spans = spans;
    }

    @Nullable Span findSpan(long epoch) {
      for (int index = spans.size() - 1; index >= 0; index--) {
        if (spans.get(index).firstEpoch() <= epoch) {
          return epoch < spans.get(index).endEpoch() ? spans.get(index) : null;
        }
      }
      return null;
    }
  }

  private final Int2ObjectHashMap<Vertex> vertices = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<List<Integer>> consumerIdsByStream = new Int2ObjectHashMap<>();

  /** Nearly a topological order, so most components are recomputed once. */
  private final NavigableSet<ComponentTimeline> outdated =
      new TreeSet<>(
          Comparator.comparingLong(ComponentTimeline::plannedFinishUs)
              .thenComparingInt(ComponentTimeline::streamId));

  private final Consumer<SpanEdit> onEdit;
  private long maxPlannedFinishUs;

  StepGraph(Consumer<SpanEdit> onEdit) {
    this.onEdit = onEdit;
  }

  @Nullable ComponentTimeline findTimeline(int streamId) {
    Vertex vertex = vertices.get(streamId);
    return vertex == null ? null : vertex.timeline;
  }

  List<Span> getSpans(int streamId) {
    return requireNonNull(vertices.get(streamId)).spans;
  }

  /** Returns the components that read {@code streamId} in any epoch. */
  List<Integer> getConsumerIds(int streamId) {
    return consumerIdsByStream.getOrDefault(streamId, List.of());
  }

  /** Null removes the component. The spans follow in {@link #recomputeSpans}. */
  void setTimeline(int streamId, @Nullable ComponentTimeline timeline) {
    Vertex old = vertices.remove(streamId);
    List<Integer> oldInputIds = old == null ? List.of() : old.timeline.listInputIds();
    List<Integer> inputIds = timeline == null ? List.of() : timeline.listInputIds();
    if (!inputIds.equals(oldInputIds)) {
      oldInputIds.forEach(inputId -> removeConsumer(inputId, streamId));
      inputIds.forEach(
          inputId ->
              consumerIdsByStream
                  .computeIfAbsent((int) inputId, _ -> new ArrayList<>(1))
                  .add(streamId));
    }
    if (old != null) {
      outdated.remove(old.timeline);
    }
    if (timeline != null) {
      vertices.put(streamId, new Vertex(timeline, old == null ? List.of() : old.spans));
      outdated.add(timeline);
      maxPlannedFinishUs = Math.max(maxPlannedFinishUs, timeline.plannedFinishUs());
    } else if (old != null) {
      reportEdit(new SpanEdit(streamId, old.spans, List.of()));
    }
  }

  void recomputeSpans() {
    while (!outdated.isEmpty()) {
      ComponentTimeline timeline = outdated.removeFirst();
      Vertex vertex = requireNonNull(vertices.get(timeline.streamId()));
      SpanEdit edit = new SpanEdit(timeline.streamId(), vertex.spans, computeSpans(timeline));
      if (!edit.after().equals(edit.before())) {
        vertex.spans = edit.after();
        reportEdit(edit);
      }
    }
  }

  /** Returns true if, in some epoch, a component of another fragment reads {@code streamId}. */
  boolean isReadByOtherFragment(int streamId) {
    List<Span> spans = getSpans(streamId);
    for (int consumerId : getConsumerIds(streamId)) {
      for (Span consumer : getSpans(consumerId)) {
        if (consumer.revision().inputStreamIds().contains(streamId)
            && !sharesStage(spans, consumer)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns true if {@code spans} have the stage of {@code consumer} in all of its epochs. */
  private static boolean sharesStage(List<Span> spans, Span consumer) {
    long uncoveredEpoch = consumer.firstEpoch();
    for (Span span : spans) {
      if (span.firstEpoch() <= uncoveredEpoch && span.stage().equals(consumer.stage())) {
        uncoveredEpoch = Math.max(uncoveredEpoch, span.endEpoch());
      }
    }
    return uncoveredEpoch >= consumer.endEpoch();
  }

  private void removeConsumer(int inputId, Integer consumerId) {
    List<Integer> consumerIds = requireNonNull(consumerIdsByStream.get(inputId));
    consumerIds.remove(consumerId);
    if (consumerIds.isEmpty()) {
      consumerIdsByStream.remove(inputId);
    }
  }

  private void reportEdit(SpanEdit edit) {
    for (int consumerId : getConsumerIds(edit.streamId())) {
      outdated.add(requireNonNull(vertices.get(consumerId)).timeline);
    }
    onEdit.accept(edit);
  }

  private List<Span> computeSpans(ComponentTimeline timeline) {
    NavigableSet<Long> epochs = new TreeSet<>();
    timeline.phases().forEach(phase -> epochs.add(phase.firstEpoch()));
    for (int inputId : timeline.listInputIds()) {
      Vertex producer = vertices.get(inputId);
      for (Span span : producer == null ? List.<Span>of() : producer.spans) {
        epochs.add(span.firstEpoch());
        epochs.add(span.endEpoch());
      }
    }
    epochs.remove(Long.MAX_VALUE);
    List<Span> spans = new ArrayList<>(1);
    for (long epoch : epochs) {
      Revision revision = timeline.findRevision(epoch);
      if (revision == null) {
        continue;
      }
      Stage stage = computeStage(timeline, revision, epoch);
      boolean isContinued =
          !spans.isEmpty()
              && spans.getLast().revision().epoch() == revision.epoch()
              && spans.getLast().stage().equals(stage);
      long firstEpoch = isContinued ? spans.removeLast().firstEpoch() : epoch;
      Long endEpoch = epochs.higher(epoch);
      spans.add(
          new Span(firstEpoch, endEpoch == null ? Long.MAX_VALUE : endEpoch, revision, stage));
    }
    return spans;
  }

  private Stage computeStage(ComponentTimeline timeline, Revision revision, long epoch) {
    long finishUs = timeline.plannedFinishUs();
    boolean hasLongPeriod = revision.rates().hasLongPeriod();
    for (int inputId : revision.inputStreamIds()) {
      Vertex producer = vertices.get(inputId);
      Span input = producer == null ? null : producer.findSpan(epoch);
      if (input != null) {
        finishUs =
            Fragments.postponeFinish(
                finishUs,
                input.stage().finishUs(),
                input.stage().hosts().equals(timeline.hosts()) && !hasLongPeriod);
      }
    }
    // Each component on a path postpones the finish by at most 1, before and after an edit.
    if (finishUs > maxPlannedFinishUs + 4L * vertices.size() + 1_000_000) {
      throw new IllegalArgumentException(
          "streamId=%d is in a loop of same-tick inputs in epoch=%d"
              .formatted(timeline.streamId(), epoch));
    }
    return new Stage(
        timeline.regionId(), timeline.hosts(), finishUs, hasLongPeriod ? timeline.streamId() : 0);
  }
}
