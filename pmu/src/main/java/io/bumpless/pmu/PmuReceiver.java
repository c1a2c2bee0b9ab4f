package io.bumpless.pmu;

import io.bumpless.pmu.frame.DataFrame;
import io.bumpless.pmu.frame.Frames;
import io.bumpless.pmu.frame.StreamDecoder;
import io.bumpless.runtime.cluster.AddressCache;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests the configuration and the data of a PMU or concentrator, and reconnects when data stops.
 */
public final class PmuReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(PmuReceiver.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration DATA_TIMEOUT = Duration.ofSeconds(3);

  /** The transport of commands and data. */
  public enum Protocol {
    TCP,
    UDP
  }

  /** A device's stream with {@code idCode}. */
  public record Source(Protocol protocol, String host, int port, int idCode) {}

  private final Source source;
  private final StreamDecoder decoder;
  private final byte[] buffer = new byte[Frames.MAX_SIZE_BYTES];
  private long consecutiveFailureCount;

  public PmuReceiver(Source source, Consumer<DataFrame> listener) {
    this.source = source;
    this.decoder =
        new StreamDecoder(
            frame -> {
              if (frame.idCode() != source.idCode) {
                throw new IllegalArgumentException(
                    "the device sends IDCODE=" + frame.idCode() + ", expected " + source.idCode);
              }
              listener.accept(frame);
            });
  }

  /** Calls the listener on this thread for each data frame, until the thread is interrupted. */
  public void receiveFrames() throws InterruptedException {
    while (true) {
      try (PmuSocket socket =
          source.protocol == Protocol.TCP
              ? new PmuSocket.Tcp(new Socket())
              : new PmuSocket.Udp(new DatagramSocket())) {
        socket.connect(new InetSocketAddress(lookUpHost(), source.port));
        runSession(socket);
      } catch (IOException e) {
        if (Long.bitCount(++consecutiveFailureCount) == 1) {
          LOGGER.warn(
              "Reconnecting to {}:{} (attempt={}): {}",
              source.host,
              source.port,
              consecutiveFailureCount,
              e.toString());
        }
      }
      decoder.resetStream();
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** Returns the totals over all connections. Any thread may call it. */
  public StreamDecoder.Counts getCounts() {
    return decoder.getCounts();
  }

  /** Returns the last known address while DNS is down. */
  private InetAddress lookUpHost() throws IOException, InterruptedException {
    try {
      return AddressCache.getShared().lookUpHost(source.host).get().getFirst();
    } catch (ExecutionException e) {
      throw new IOException("cannot resolve " + source.host, e);
    }
  }

  private void runSession(PmuSocket socket) throws IOException, InterruptedException {
    long lastDataNs = System.nanoTime();
    long nextRequestNs = lastDataNs;
    long malformedCountAtRequest = decoder.getCounts().malformedCount();
    while (!Thread.interrupted()) {
      if (System.nanoTime() - lastDataNs > DATA_TIMEOUT.toNanos()) {
        throw new IOException("no valid data frame for " + DATA_TIMEOUT.toSeconds() + " s");
      }
      boolean wasUnconfigured = decoder.needsConfiguration();
      // The data frames of a new configuration with another size count as malformed.
      long malformedCount = decoder.getCounts().malformedCount();
      if ((wasUnconfigured || malformedCount > malformedCountAtRequest)
          && System.nanoTime() - nextRequestNs >= 0) {
        malformedCountAtRequest = malformedCount;
        nextRequestNs = System.nanoTime() + RETRY_INTERVAL.toNanos();
        sendRequest(socket, Frames.Request.SEND_CONFIGURATION_2);
      }
      long previousDataCount = decoder.getCounts().dataCount();
      try {
        socket.receiveBytes(buffer, decoder);
      } catch (SocketTimeoutException _) {
        continue;
      }
      if (wasUnconfigured && !decoder.needsConfiguration()) {
        sendRequest(socket, Frames.Request.START_DATA);
      } else if (!wasUnconfigured && decoder.needsConfiguration()) {
        nextRequestNs = System.nanoTime();
      }
      if (decoder.getCounts().dataCount() > previousDataCount) {
        lastDataNs = System.nanoTime();
        consecutiveFailureCount = 0;
      }
    }
    throw new InterruptedException();
  }

  private void sendRequest(PmuSocket socket, Frames.Request request) throws IOException {
    socket.sendFrame(Frames.encodeRequest(request, source.idCode, Instant.now().getEpochSecond()));
  }
}
