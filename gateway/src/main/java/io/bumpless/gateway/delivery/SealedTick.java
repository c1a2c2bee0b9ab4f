package io.bumpless.gateway.delivery;

import io.bumpless.model.Value;
import io.bumpless.protocol.GatewayAssignment;
import org.jspecify.annotations.Nullable;

/** A view of one decided tick of a group, valid until the next call to its {@link Sealer}. */
public interface SealedTick {

  /** Returns the revision in force, or null before the group's first one activates. */
  GatewayAssignment.@Nullable GroupRevision getRevision();

  /** Makes {@code target} a view of the input of the revision's substation at {@code index}. */
  void readInput(int index, Value target);

  /** Returns true if the revision's delayed link at {@code index} was sealed present. */
  boolean isLinkPresent(int index);
}
