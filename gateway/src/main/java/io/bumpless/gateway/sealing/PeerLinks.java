package io.bumpless.gateway.sealing;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.GatewayPeerMessage;
import io.bumpless.protocol.GatewayPeerMessage.Addressed;
import io.bumpless.protocol.GatewayPeerMessage.Batch;
import io.bumpless.protocol.GatewayPeerMessage.IssueToken;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.runtime.Environment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Batches the messages of all groups per peer, and fences the incarnations that a peer has left
 * behind.
 */
final class PeerLinks {

  /** Takes what arrives from the current incarnation of a peer. */
  interface Receiver {
    void handleGroupMessage(String peer, int groupId, GroupMessage message);

    /**
     * Reports that the votes counted for {@code peer} so far may be from a process that lost them.
     */
    void handlePeerRestart(String peer);
  }

  /** No gateway knows this group, so each answers a request to recover it. */
  private static final int UNUSED_GROUP_ID = Integer.MAX_VALUE;

  private static final class Link {
    List<Addressed> unsent = new ArrayList<>();
    List<Addressed> lastSent = List.of();
    long receivedToken;
    long issuedToken;
    long peerIncarnation;
    int initialMaxGroupId = UNUSED_GROUP_ID;
    DelayEstimator delay = new DelayEstimator();
  }

  private final Environment environment;
  private final Receiver receiver;
  private final long incarnation;
  private final Map<String, Link> links = new LinkedHashMap<>();
  private int maxGroupId = -1;
  private boolean hasUnsent;

  PeerLinks(Environment environment, Receiver receiver) {
    this.environment = environment;
    this.receiver = receiver;
    this.incarnation = environment.random().nextLong();
  }

  long getIncarnation() {
    return incarnation;
  }

  /** Returns the process that was heard last, for each gateway that has sent a batch. */
  Map<String, Long> getPeerIncarnations() {
    Map<String, Long> incarnations = new TreeMap<>();
    links.forEach((peer, link) -> incarnations.put(peer, link.peerIncarnation));
    incarnations.values().removeIf(peerIncarnation -> peerIncarnation == 0);
    return incarnations;
  }

  void addKnownGroup(int groupId) {
    maxGroupId = Math.max(maxGroupId, groupId);
  }

  /**
   * Returns true if {@code peer} did not know a group yet when it first answered this incarnation.
   * No earlier incarnation can then have shared a quorum of that group with it.
   */
  boolean isGroupNewerThanLink(String peer, int groupId) {
    return groupId > getLink(peer).initialMaxGroupId;
  }

  /**
   * Shows a recovering {@code peer} that this gateway has no vote in {@code groupId}, if it has
   * never known that group. The peer then need not wait until a manager sends this gateway its
   * assignment.
   */
  void announceUnknownGroup(String peer, int groupId) {
    if (groupId > maxGroupId) {
      environment.transport().send(peer, createBatch(getLink(peer), List.of()));
    }
  }

  /**
   * Requests a batch from each gateway that has sent none to this incarnation, so that a group that
   * is created later can start while that gateway is down.
   */
  void probeUnknownPeers() {
    for (String peer : environment.transport().getNodeNames(NodeRole.GATEWAY)) {
      if (!peer.equals(environment.nodeName()) && !isGroupNewerThanLink(peer, UNUSED_GROUP_ID)) {
        send(peer, UNUSED_GROUP_ID, new GroupMessage.Recover(incarnation));
      }
    }
  }

  void send(String peer, int groupId, GroupMessage message) {
    getLink(peer).unsent.add(new Addressed(groupId, message));
    hasUnsent = true;
  }

  /** Returns the measured one-way delay to {@code peer}, or 0 if there is none yet. */
  long getDelayNs(String peer) {
    return getLink(peer).delay.getDelayNs();
  }

  boolean hasUnsentMessages() {
    return hasUnsent;
  }

  void flush() {
    if (hasUnsent) {
      hasUnsent = false;
      links.forEach(this::flushLink);
    }
  }

  void handleMessage(String peer, GatewayPeerMessage message) {
    Link link = getLink(peer);
    switch (message) {
      case IssueToken(long receiverIncarnation, long token) -> {
        if (receiverIncarnation == incarnation && token != link.receivedToken) {
          link.receivedToken = token;
          // The peer has dropped this batch, and a vote request cannot wait for the next heartbeat.
          sendBatch(peer, link, link.lastSent);
        }
      }
      case Batch batch -> handleBatch(peer, link, batch);
    }
  }

  private void handleBatch(String peer, Link link, Batch batch) {
    if (batch.incarnation() != link.peerIncarnation) {
      link.peerIncarnation = batch.incarnation();
      link.issuedToken = environment.random().nextLong();
      link.delay = new DelayEstimator();
      receiver.handlePeerRestart(peer);
    }
    if (batch.token() != link.issuedToken) {
      environment.transport().send(peer, new IssueToken(batch.incarnation(), link.issuedToken));
      return;
    }
    link.delay.recordArrival(batch.sentUs(), batch.echoUs(), readClockUs());
    link.initialMaxGroupId = Math.min(link.initialMaxGroupId, batch.maxGroupId());
    for (Addressed addressed : batch.messages()) {
      receiver.handleGroupMessage(peer, addressed.groupId(), addressed.message());
    }
  }

  private void flushLink(String peer, Link link) {
    if (!link.unsent.isEmpty()) {
      sendBatch(peer, link, link.unsent);
      link.unsent = new ArrayList<>();
    }
  }

  private void sendBatch(String peer, Link link, List<Addressed> messages) {
    link.lastSent = messages;
    environment.transport().send(peer, createBatch(link, messages));
  }

  private Batch createBatch(Link link, List<Addressed> messages) {
    long nowUs = readClockUs();
    return new Batch(
        incarnation, link.receivedToken, maxGroupId, nowUs, link.delay.getEchoUs(nowUs), messages);
  }

  private long readClockUs() {
    return environment.clock().getMonotonicNs() / 1000;
  }

  private Link getLink(String peer) {
    return links.computeIfAbsent(peer, _ -> new Link());
  }
}
