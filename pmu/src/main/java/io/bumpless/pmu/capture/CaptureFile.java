package io.bumpless.pmu.capture;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Splits a pcap or pcapng file into packets. A truncated last packet is ignored. */
final class CaptureFile {
  private static final Set<Integer> PCAP_MAGIC_NUMBERS = Set.of(0xA1B2C3D4, 0xA1B23C4D);
  private static final int PCAP_HEADER_BYTES = 24;
  private static final int PCAP_RECORD_BYTES = 16;
  private static final int SECTION_BLOCK = 0x0A0D0D0A;
  private static final int SECTION_MAGIC_NUMBER = 0x1A2B3C4D;
  private static final int INTERFACE_BLOCK = 1;
  private static final int PACKET_BLOCK = 6;
  private static final int MIN_BLOCK_BYTES = 12;

  /** The captured {@code bytes}, from the header of {@code linkType} on. */
  record Packet(int linkType, ByteBuffer bytes) {}

  private CaptureFile() {}

  static List<Packet> readPackets(ByteBuffer file) throws IOException {
    try {
      return file.getInt(0) == SECTION_BLOCK ? readPcapng(file) : readPcap(file);
    } catch (IndexOutOfBoundsException | BufferUnderflowException e) {
      throw new IOException("the capture is corrupt or truncated", e);
    }
  }

  private static List<Packet> readPcap(ByteBuffer file) throws IOException {
    if (!PCAP_MAGIC_NUMBERS.contains(file.getInt(0))
        && !PCAP_MAGIC_NUMBERS.contains(file.order(ByteOrder.LITTLE_ENDIAN).getInt(0))) {
      throw new IOException("the file is neither pcap nor pcapng");
    }
    int linkType = file.getInt(20) & 0xFFFF;
    List<Packet> packets = new ArrayList<>();
    for (int offset = PCAP_HEADER_BYTES; file.limit() - offset >= PCAP_RECORD_BYTES; ) {
      int length = file.getInt(offset + 8);
      offset += PCAP_RECORD_BYTES;
      if (length > file.limit() - offset) {
        break;
      }
      packets.add(new Packet(linkType, file.slice(offset, length)));
      offset += length;
    }
    return packets;
  }

  private static List<Packet> readPcapng(ByteBuffer file) throws IOException {
    List<Integer> linkTypes = new ArrayList<>();
    List<Packet> packets = new ArrayList<>();
    for (int offset = 0; file.limit() - offset >= MIN_BLOCK_BYTES; ) {
      if (file.getInt(offset) == SECTION_BLOCK
          && file.order(ByteOrder.BIG_ENDIAN).getInt(offset + 8) != SECTION_MAGIC_NUMBER) {
        file.order(ByteOrder.LITTLE_ENDIAN);
      }
      int length = file.getInt(offset + 4);
      if (length < MIN_BLOCK_BYTES) {
        throw new IOException("the block at offset " + offset + " has length " + length);
      }
      if (length > file.limit() - offset) {
        break;
      }
      ByteBuffer block = file.slice(offset, length).order(file.order());
      switch (block.getInt(0)) {
        case SECTION_BLOCK -> linkTypes.clear();
        case INTERFACE_BLOCK -> linkTypes.add((int) block.getChar(8));
        case PACKET_BLOCK ->
            packets.add(
                new Packet(linkTypes.get(block.getInt(8)), block.slice(28, block.getInt(20))));
        default -> {}
      }
      offset += length;
    }
    return packets;
  }
}
