package io.bumpless.protocol;

import java.util.List;

/**
 * The gateways that vote in an input group. A gateway's name is its identifier as a member.
 *
 * @param version 0 for the group's first members. A group only ever moves to a higher version
 */
public record Membership(long version, List<String> gateways) {
  public boolean isMajority(int memberCount) {
    return memberCount > gateways.size() / 2;
  }
}
