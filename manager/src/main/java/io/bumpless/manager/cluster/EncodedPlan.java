package io.bumpless.manager.cluster;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.protocol.codec.EncodedList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** A component's plan, which its holders and successive layouts share while it is unchanged. */
final class EncodedPlan {
  private static final Codec<ComponentPlan> CODEC = Codec.of(ComponentPlan.class);

  final ComponentPlan plan;

  /** The streams that each revision reads, so a stream may repeat. */
  final int[] inputStreamIds;

  private final byte[] encoding;

  EncodedPlan(ComponentPlan plan) {
    this.plan = plan;
    encoding = CODEC.encode(plan);
    IntArrayList streamIds = new IntArrayList();
    plan.revisions().forEach(revision -> streamIds.addAll(revision.inputStreamIds()));
    inputStreamIds = streamIds.toIntArray();
  }

  static List<ComponentPlan> createList(List<EncodedPlan> plans) {
    return new EncodedList<>(plans.stream().map(plan -> plan.encoding).toList(), CODEC::decode);
  }
}
