package io.bumpless.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who decides the ticks of an input group from {@code firstTick} on. It is a function of the
 * group's earlier seal records.
 *
 * @param fastQuorum the one majority of the members that may vote in the first round
 */
public record GroupConfiguration(long firstTick, Membership membership, List<String> fastQuorum) {
  /**
   * An entry of a seal record that changes the configuration.
   *
   * @param membership the new members, or null to keep them
   * @param slowMember a member that is to leave the fast quorum, or null
   */
  public record Change(@Nullable Membership membership, @Nullable String slowMember) {}
}
