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
import java.util.List;
import java.util.Map;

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
    for (List<TransportSegment> segments :
        groupByConnection(CaptureFile.readPackets(ByteBuffer.wrap(Files.readAllBytes(file))))) {
      StreamDecoder decoder = new StreamDecoder(frames::add);
      if (segments.getFirst().flow().isTcp()) {
        decodeTcp(segments, decoder);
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

  private static List<List<TransportSegment>> groupByConnection(List<CaptureFile.Packet> packets)
      throws IOException {
    List<List<TransportSegment>> connections = new ArrayList<>();
    Map<TransportSegment.Flow, List<TransportSegment>> newestConnections = new HashMap<>();
    for (CaptureFile.Packet packet : packets) {
      TransportSegment segment = TransportSegment.parsePacket(packet).orElse(null);
      if (segment == null) {
        continue;
      }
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
  private static void decodeTcp(List<TransportSegment> segments, StreamDecoder decoder) {
    int baseSequence = segments.getFirst().sequence();
    segments.sort(Comparator.comparingInt(segment -> segment.sequence() - baseSequence));
    int nextSequence = segments.getFirst().sequence();
    for (TransportSegment segment : segments) {
      int overlapBytes = nextSequence - segment.sequence();
      if (overlapBytes < 0) {
        decoder.finishSegment();
      }
      if (overlapBytes < segment.payload().limit()) {
        decoder.decodeBytes(segment.payload().position(Math.max(0, overlapBytes)));
        nextSequence = segment.sequence() + segment.payload().limit();
      }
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
