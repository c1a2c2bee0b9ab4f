package io.bumpless.gateway.sealing;

import io.bumpless.protocol.Ballot;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GroupMessage;
import java.util.List;

/** The gateways of one group, addressed by index. A set of members is a bit mask. */
final class Members {
  private final int groupId;
  private final List<String> names;
  private final int ownIndex;
  private final PeerLinks links;
  private final boolean isFounder;

  Members(GatewayAssignment.GroupPlan plan, String ownName, PeerLinks links) {
    this.groupId = plan.groupId();
    this.names = plan.gateways();
    this.ownIndex = names.indexOf(ownName);
    this.links = links;
    isFounder = plan.founderIncarnations().contains(links.getIncarnation());
  }

  int getCount() {
    return names.size();
  }

  int getOwnIndex() {
    return ownIndex;
  }

  String getName(int memberIndex) {
    return names.get(memberIndex);
  }

  /** Returns -1 for a gateway that is not a member. */
  int getIndex(String name) {
    return names.indexOf(name);
  }

  boolean isMajority(int memberMask) {
    return Integer.bitCount(memberMask) > names.size() / 2;
  }

  /** Returns true if a majority of {@code valuesByMember} exceeds {@code threshold}. */
  boolean isMajorityAbove(long[] valuesByMember, long threshold) {
    int memberMask = 0;
    for (int index = 0; index < valuesByMember.length; index++) {
      memberMask |= valuesByMember[index] > threshold ? 1 << index : 0;
    }
    return isMajority(memberMask);
  }

  /**
   * Returns true if the peers in {@code peerMask} intersect every majority that an earlier process
   * of this member may have been in.
   */
  boolean intersectsEveryQuorum(int peerMask) {
    int answeredMask = peerMask;
    for (int index = 0; index < names.size(); index++) {
      if (index != ownIndex && links.isGroupNewerThanLink(names.get(index), groupId)) {
        answeredMask |= 1 << index;
      }
    }
    return isFounder || names.size() == 1 || !isMajority(~answeredMask & ((1 << names.size()) - 1));
  }

  Ballot createBallot(long round) {
    return new Ballot(round, ownIndex, links.getIncarnation());
  }

  void send(int memberIndex, GroupMessage message) {
    links.send(names.get(memberIndex), groupId, message);
  }

  void sendToPeers(GroupMessage message) {
    sendToPeersExcept(-1, message);
  }

  void sendToPeersExcept(int excludedIndex, GroupMessage message) {
    for (int index = 0; index < names.size(); index++) {
      if (index != ownIndex && index != excludedIndex) {
        send(index, message);
      }
    }
  }
}
