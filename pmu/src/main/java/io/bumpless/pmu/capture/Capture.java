package io.bumpless.pmu.capture;

import io.bumpless.pmu.frame.DataFrame;
import io.bumpless.pmu.frame.StreamDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The data frames in a packet capture, as the adapter's own decoder reads them.
 *
 * @param frames by flow, and in the order of each flow
 * @param skippedCount malformed frames, and data frames without a preceding CFG-2 frame
 */
public record Capture(List<DataFrame> frames, long skippedCount) {
  private static final long MAX_FILE_BYTES = 256L << 20;

  /** Finds the streams on any port. Flows without a valid data frame are other traffic. */
  public static Capture readFile(Path file) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES) {
      throw new IOException(
          "the file has %d bytes; the limit is %d".formatted(Files.size(file), MAX_FILE_BYTES));
    }
    List<DataFrame> frames = new ArrayList<>();
    long skippedCount = 0;
    List<TransportSegment> captured = new ArrayList<>();
    for (CaptureFile.Packet packet :
        CaptureFile.readPackets(ByteBuffer.wrap(Files.readAllBytes(file)))) {
      TransportSegment.parsePacket(packet).ifPresent(captured::add);
    }
    for (List<TransportSegment> segments : groupByConnection(shareConfigurations(captured))) {
      StreamDecoder decoder = new StreamDecoder(frames::add);
      if (segments.getFirst().flow().isTcp()) {
        decodeTcp(segments, decoder, _ -> {});
      } else {
        decodeUdp(segments, decoder);
      }
      StreamDecoder.Counts counts = decoder.getCounts();
      skippedCount +=
          counts.unconfiguredCount() + (counts.dataCount() > 0 ? counts.malformedCount() : 0);
    }
    if (frames.isEmpty()) {
      throw new IOException(
          "the capture has no IEEE C37.118 data frame that follows a CFG-2 frame");
    }
    return new Capture(frames, skippedCount);
  }

  /** Repeats each CFG-2 frame of a TCP stream in the UDP streams with its source and IDCODE. */
  private static List<TransportSegment> shareConfigurations(List<TransportSegment> captured) {
    IdentityHashMap<TransportSegment, List<ByteBuffer>> framesBySegment = new IdentityHashMap<>();
    for (List<TransportSegment> segments : groupByConnection(captured)) {
      if (segments.getFirst().flow().isTcp()) {
        List<ByteBuffer> frames = new ArrayList<>();
        decodeTcp(
            segments,
            new StreamDecoder(_ -> {}, frames::add),
            segment -> {
              framesBySegment.put(segment, List.copyOf(frames));
              frames.clear();
            });
      }
    }
    Map<ByteBuffer, List<ByteBuffer>> framesBySource = new HashMap<>();
    Map<TransportSegment.Flow, Integer> sharedCounts = new HashMap<>();
    List<TransportSegment> segments = new ArrayList<>();
    for (TransportSegment segment : captured) {
      TransportSegment.Flow flow = segment.flow();
      List<ByteBuffer> frames =
          framesBySource.computeIfAbsent(flow.getSourceAddress(), _ -> new ArrayList<>());
      if (flow.isTcp()) {
        frames.addAll(framesBySegment.getOrDefault(segment, List.of()));
      } else {
        frames.subList(sharedCounts.getOrDefault(flow, 0), frames.size()).stream()
            .filter(frame -> StreamDecoder.haveSameIdCode(frame, segment.payload()))
            .forEach(
                frame -> segments.add(new TransportSegment(flow, 0, false, frame.duplicate())));
        sharedCounts.put(flow, frames.size());
      }
      segments.add(segment);
    }
    return segments;
  }

  private static List<List<TransportSegment>> groupByConnection(List<TransportSegment> segments) {
    List<List<TransportSegment>> connections = new ArrayList<>();
    Map<TransportSegment.Flow, List<TransportSegment>> newestConnections = new HashMap<>();
    for (TransportSegment segment : segments) {
      List<TransportSegment> connection = newestConnections.get(segment.flow());
      if (connection == null || segment.isSyn()) {
        connection = new ArrayList<>();
        connections.add(connection);
        newestConnections.put(segment.flow(), connection);
      }
      connection.add(segment);
    }
    return connections;
  }

  /** Reassembles the stream despite retransmitted, reordered and missing segments. */
  private static void decodeTcp(
      List<TransportSegment> segments,
      StreamDecoder decoder,
      Consumer<TransportSegment> onDecoded) {
    int baseSequence = segments.getFirst().sequence();
    segments.sort(Comparator.comparingInt(segment -> segment.sequence() - baseSequence));
    int nextSequence = segments.getFirst().sequence();
    for (TransportSegment segment : segments) {
      int overlapBytes = nextSequence - segment.sequence();
      if (overlapBytes < 0) {
        decoder.finishSegment();
      }
      if (overlapBytes < segment.payload().limit()) {
        decoder.decodeBytes(segment.payload().duplicate().position(Math.max(0, overlapBytes)));
        nextSequence = segment.sequence() + segment.payload().limit();
      }
      onDecoded.accept(segment);
    }
    decoder.finishSegment();
  }

  private static void decodeUdp(List<TransportSegment> datagrams, StreamDecoder decoder) {
    for (TransportSegment datagram : datagrams) {
      decoder.decodeBytes(datagram.payload());
      decoder.finishSegment();
    }
  }
}
