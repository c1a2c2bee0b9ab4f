package io.bumpless.worker.transfer;

import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.TransferMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Finds out whether a quorum of peers runs a set of components, and at which tick. */
public final class PositionQuery implements Exchange {
  /** After this many requests, the query ends without the peers that have not answered. */
  private static final int MAX_REQUEST_COUNT = 6;

  private final SnapshotClient client;
  private final StreamRoute route;
  private final TransferMessage.GetPosition request;
  private final Consumer<PositionQuery> onResult;
  private final List<String> silentPeers;
  private final Map<String, TransferMessage.Position> positions = new TreeMap<>();
  private int requestCount;

  PositionQuery(
      SnapshotClient client,
      StreamRoute route,
      TransferMessage.GetPosition request,
      Consumer<PositionQuery> onResult) {
    this.client = client;
    this.route = route;
    this.request = request;
    this.onResult = onResult;
    silentPeers = new ArrayList<>(client.listPeers(route));
    client.addExchange(request.transferId(), this);
    sendRequests();
  }

  /** Returns the highest tick that a quorum of peers has stepped in all the components, or 0. */
  public long getQuorumTick() {
    return positions.values().stream()
        .mapToLong(TransferMessage.Position::minNextTick)
        .filter(tick -> route.hasQuorum(peer -> getMinNextTick(peer) >= tick))
        .map(tick -> tick - 1)
        .max()
        .orElse(0);
  }

  /** Returns the highest tick that any of the peers has stepped in any of the components, or 0. */
  public long getNewestTick() {
    return positions.values().stream()
        .mapToLong(position -> position.maxNextTick() - 1)
        .max()
        .orElse(0);
  }

  public void cancel() {
    client.removeExchange(request.transferId());
  }

  @Override
  public void handleReply(String sender, TransferMessage.Reply reply) {
    silentPeers.remove(sender);
    if (reply instanceof TransferMessage.Position position && position.minNextTick() > 0) {
      positions.put(sender, position);
    }
    if (silentPeers.isEmpty() || !isQuorumPossible()) {
      finish();
    }
  }

  @Override
  public void checkTimeouts(long nowNs) {
    if (requestCount == MAX_REQUEST_COUNT || getQuorumTick() > 0 || !isQuorumPossible()) {
      finish();
    } else {
      sendRequests();
    }
  }

  private boolean isQuorumPossible() {
    return route.hasQuorum(peer -> silentPeers.contains(peer) || positions.containsKey(peer));
  }

  private long getMinNextTick(String peer) {
    TransferMessage.Position position = positions.get(peer);
    return position == null ? 0 : position.minNextTick();
  }

  private void sendRequests() {
    requestCount++;
    client.listPeers(route).forEach(peer -> client.sendRequest(peer, request));
  }

  private void finish() {
    cancel();
    onResult.accept(this);
  }
}
