package io.bumpless.gateway.delivery;

import io.bumpless.gateway.delivery.log.InputHistory;
import io.bumpless.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a gateway that decides what each tick contains, as delivery sees it. */
public interface Sealer {

  /**
   * Offers an input, which is dropped if it is too late or its group or substation is unknown.
   * {@code payload} is valid only during the call, and {@code tick} is not validated.
   */
  void submitInput(int groupId, String substation, long tick, Value payload);

  /** Notes that a session of {@code substation} is alive, so that its inputs are waited for. */
  void recordHeartbeat(int groupId, String substation);

  /** Returns the tick after the last one that is decided and whose revision is certain. */
  long getReleasedEndTick(int groupId);

  /**
   * Returns a released tick after the group's cut, or null if it is not in memory; {@link
   * Delivery#handleReleasedTicks} is then called once it is.
   */
  @Nullable SealedTick readTick(int groupId, long tick);

  InputHistory getInputHistory();

  /** Returns the first tick that {@link #readTick} has. */
  long getFirstTick(int groupId);

  /**
   * Returns the end of a range of released ticks from {@code tick} on that have no inputs and one
   * revision; {@code tick} if there is none.
   */
  long getEmptyEndTick(int groupId, long tick);

  /** Reports how many of a group's ticks have accepted inputs, and a command for none of them. */
  void setBacklog(int groupId, long tickCount);

  /**
   * Reports the substations of a group whose inputs should be refused, because their commands are
   * too far behind or they overload this gateway.
   */
  void setStalledSubstations(int groupId, List<Integer> inputStreamIds);

  /** Reports the substations of a group with a backlog that lack no overdue command. */
  void setOnTimeSubstations(int groupId, List<Integer> inputStreamIds);
}
