package io.bumpless.pmu.capture;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;

/**
 * The TCP or UDP payload of a captured packet.
 *
 * @param sequence the TCP sequence number of the first payload byte
 */
record TransportSegment(Flow flow, int sequence, boolean isSyn, ByteBuffer payload) {
  private static final int ETHERNET = 1;
  private static final int RAW_IP = 101;
  private static final int LINUX_COOKED = 113;
  private static final int LINUX_COOKED_2 = 276;
  private static final Set<Character> VLAN_ETHER_TYPES = Set.of((char) 0x8100, (char) 0x88A8);
  private static final Set<Character> IP_ETHER_TYPES = Set.of((char) 0x0800, (char) 0x86DD);
  private static final int IPV4_FRAGMENT_MASK = 0x3FFF;
  private static final int IPV6_HEADER_BYTES = 40;
  private static final int TCP = 6;
  private static final int UDP = 17;
  private static final int UDP_HEADER_BYTES = 8;
  private static final int SYN_FLAG = 2;

  /** One direction between two sockets. */
  record Flow(ByteBuffer addresses, int ports, boolean isTcp) {
    ByteBuffer getSourceAddress() {
      return addresses.slice(0, addresses.limit() / 2);
    }
  }

  /** Returns nothing for other protocols, IP fragments and truncated packets. */
  static Optional<TransportSegment> parsePacket(CaptureFile.Packet packet) throws IOException {
    try {
      return findIpPacket(packet).flatMap(TransportSegment::parseIp);
    } catch (IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  private static Optional<ByteBuffer> findIpPacket(CaptureFile.Packet packet) throws IOException {
    ByteBuffer bytes = packet.bytes();
    return switch (packet.linkType()) {
      case RAW_IP -> Optional.of(bytes);
      case LINUX_COOKED -> findIpPacket(bytes, 14, 16);
      case LINUX_COOKED_2 -> findIpPacket(bytes, 0, 20);
      case ETHERNET -> {
        int typeOffset = 12;
        while (VLAN_ETHER_TYPES.contains(bytes.getChar(typeOffset))) {
          typeOffset += 4;
        }
        yield findIpPacket(bytes, typeOffset, typeOffset + 2);
      }
      default ->
          throw new IOException(
              "link type "
                  + packet.linkType()
                  + " is not Ethernet, raw IP or Linux cooked capture");
    };
  }

  private static Optional<ByteBuffer> findIpPacket(
      ByteBuffer bytes, int etherTypeOffset, int headerBytes) {
    return IP_ETHER_TYPES.contains(bytes.getChar(etherTypeOffset))
        ? Optional.of(sliceFrom(bytes, headerBytes))
        : Optional.empty();
  }

  private static Optional<TransportSegment> parseIp(ByteBuffer ip) {
    if ((ip.get(0) & 0xF0) == 0x60) {
      return parseTransport(ip.get(6), ip.slice(8, 32), ip.slice(IPV6_HEADER_BYTES, ip.getChar(4)));
    }
    if ((ip.getChar(6) & IPV4_FRAGMENT_MASK) != 0) {
      return Optional.empty();
    }
    return parseTransport(
        ip.get(9), ip.slice(12, 8), sliceFrom(ip.slice(0, ip.getChar(2)), 4 * (ip.get(0) & 0xF)));
  }

  private static Optional<TransportSegment> parseTransport(
      int protocol, ByteBuffer addresses, ByteBuffer bytes) {
    Flow flow = new Flow(addresses, bytes.getInt(0), protocol == TCP);
    return switch (protocol) {
      case TCP -> {
        int headerBytes = 4 * (Byte.toUnsignedInt(bytes.get(12)) >> 4);
        boolean isSyn = (bytes.get(13) & SYN_FLAG) != 0;
        yield Optional.of(
            new TransportSegment(
                flow, bytes.getInt(4) + (isSyn ? 1 : 0), isSyn, sliceFrom(bytes, headerBytes)));
      }
      case UDP ->
          Optional.of(new TransportSegment(flow, 0, false, sliceFrom(bytes, UDP_HEADER_BYTES)));
      default -> Optional.empty();
    };
  }

  private static ByteBuffer sliceFrom(ByteBuffer bytes, int offset) {
    return bytes.slice(offset, bytes.limit() - offset);
  }
}
