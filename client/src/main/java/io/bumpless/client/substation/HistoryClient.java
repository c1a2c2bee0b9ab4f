package io.bumpless.client.substation;

import static java.util.Objects.requireNonNull;

import io.bumpless.client.operator.NoAnswerException;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationReply.LoggedCycle;
import io.bumpless.protocol.SubstationReply.StoredHistory;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.host.RoleHost;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.transfer.LinkProgress;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads past cycles from gateways. Its methods block, and one thread at a time calls them. */
public final class HistoryClient implements AutoCloseable {
  private static final long RETRY_INTERVAL_MS = 500;

  /** Stays below the rate at which a gateway accepts queries. */
  private static final long MIN_REQUEST_INTERVAL_NS = 30_000_000;

  private record Reply(String gateway, Message message) {}

  private final List<String> gateways;
  private final Duration timeout;
  private final RoleHost host;

  /** Holds at most one reply per request sent. */
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

  private long nextRequestNs = System.nanoTime();

  /** Creates a client that repeats each request until nothing has arrived for {@code timeout}. */
  public HistoryClient(Cluster cluster, Credential credential, Duration timeout)
      throws IOException {
    this.gateways = cluster.getTopology().getNames(NodeRole.GATEWAY);
    this.timeout = timeout;
    this.host = RoleHost.createClient(cluster, credential);
    host.start(new Receiver());
  }

  /**
   * Returns a cycle, or nothing if every gateway says that it does not have it.
   *
   * @throws IOException if the request is rejected, or a gateway that may have the cycle is silent
   */
  public Optional<LoggedCycle> findCycle(String substation, long tick) throws IOException {
    return sendRequest(
        gateways,
        new SubstationRequest.Explain(substation, tick),
        message ->
            message instanceof SubstationReply.Explanation reply
                && reply.tick() == tick
                && reply.substation().equals(substation),
        message -> Optional.ofNullable(((SubstationReply.Explanation) message).cycle()));
  }

  /** Returns the first page of what {@code gateway} stores of a group before {@code endTick}. */
  public StoredHistory retrieveHistory(String gateway, int groupId, long firstTick, long endTick)
      throws IOException {
    long pageEndTick = Math.min(endTick, firstTick + SubstationRequest.MAX_TICKS_PER_READ);
    return sendRequest(
            List.of(gateway),
            new SubstationRequest.RetrieveHistory(groupId, firstTick, pageEndTick),
            message ->
                message instanceof StoredHistory page
                    && page.groupId() == groupId
                    && page.firstTick() == firstTick,
            message -> Optional.of((StoredHistory) message))
        .orElseThrow();
  }

  @Override
  public void close() {
    host.close();
  }

  /** Returns the first result that an answer of one of {@code receivers} contains. */
  private <T> Optional<T> sendRequest(
      List<String> receivers,
      SubstationRequest request,
      Predicate<Message> isAnswer,
      Function<Message, Optional<T>> getResult)
      throws IOException {
    Set<String> silentGateways = new TreeSet<>(receivers);
    while (nextRequestNs - System.nanoTime() > 0) {
      LockSupport.parkNanos(nextRequestNs - System.nanoTime());
    }
    long startNs = System.nanoTime();
    nextRequestNs = startNs + MIN_REQUEST_INTERVAL_NS;
    replies.clear();
    Transport transport = host.getEnvironment().transport();
    Map<String, LinkProgress> links = new HashMap<>();
    receivers.forEach(gateway -> links.put(gateway, new LinkProgress(transport, gateway)));
    do {
      for (String gateway : silentGateways) {
        if (requireNonNull(links.get(gateway)).checkProgress()) {
          startNs = System.nanoTime();
        } else {
          host.execute(() -> transport.send(gateway, Transport.TrafficClass.BULK, request));
        }
      }
      for (Reply reply = pollReply(); reply != null; reply = pollReply()) {
        if (isAnswer.test(reply.message()) && silentGateways.remove(reply.gateway())) {
          Optional<T> result = getResult.apply(reply.message());
          if (result.isPresent() || silentGateways.isEmpty()) {
            return result;
          }
        }
      }
    } while (System.nanoTime() - startNs < timeout.toNanos());
    throw new NoAnswerException(
        "%s did not answer within %d ms".formatted(silentGateways, timeout.toMillis()));
  }

  private @Nullable Reply pollReply() throws IOException {
    try {
      Reply reply = replies.poll(RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
      if (reply != null && reply.message() instanceof SubstationReply.Rejected(String reason)) {
        throw new IOException(reply.gateway() + " rejected the request: " + reason);
      }
      return reply;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a gateway");
    }
  }

  private final class Receiver implements Role {
    @Override
    public void start() {}

    @Override
    public void handleMessage(String sender, Message message) {
      replies.add(new Reply(sender, message));
    }

    @Override
    public boolean finishTurn() {
      return false;
    }
  }
}
