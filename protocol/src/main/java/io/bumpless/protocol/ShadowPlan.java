package io.bumpless.protocol;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Since;
import io.bumpless.model.Timing;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A shadow run: the part of one region that a held change affects, as one worker steps it beside
 * the live replicas.
 *
 * @param members in topological order
 * @param liveRoutes the live streams that the members read, and the live commands. Any other stream
 *     that is no member is absent
 */
public record ShadowPlan(
    Id id,
    Timing timing,
    List<Member> members,
    List<Command> commands,
    List<StreamRoute> liveRoutes) {

  /** The epoch of the change, and the region. */
  public record Id(long epoch, int regionId) {}

  /**
   * A new or changed component, or one downstream of those.
   *
   * @param delayedProducers for each sealed stream among the inputs that a member produces, that
   *     member
   * @param source null for the initial state
   */
  public record Member(
      int streamId,
      ComponentDefinition definition,
      boolean isChanged,
      List<Integer> inputStreamIds,
      @Since(4) List<String> heldInputs,
      SortedMap<Integer, Integer> delayedProducers,
      @Nullable StateSource source) {}

  /** The worker that supplies a state: {@code savedState}, or else that of its live replica. */
  public record StateSource(
      String worker, long generation, TransferMessage.@Nullable Selector savedState) {}

  /** The stream of a substation's command before and after the change. */
  public record Command(String substation, int liveStreamId, int shadowStreamId) {}
}
