package io.bumpless.runtime.storage;

import io.bumpless.runtime.StorageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit of checksummed files: the payload's length, the CRC-32C of length and payload, and the
 * payload.
 */
public final class ChecksummedFrame {
  public static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int REFLECTED_CRC32C_POLYNOMIAL = 0x82F63B78;

  /** A disk may write the sectors of one write in any order. */
  private static final int SECTOR_BYTES = 512;

  private ChecksummedFrame() {}

  public static void put(ByteBuffer payload, ByteBuffer target) {
    target.putInt(payload.remaining()).putInt(computeChecksum(payload.duplicate())).put(payload);
  }

  /** Returns the payload of the frame at {@code offset}, or null if there is no intact frame. */
  public static @Nullable ByteBuffer read(StorageFile file, long offset, long fileSize)
      throws IOException {
    if (offset + HEADER_BYTES > fileSize) {
      return null;
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    file.read(offset, header);
    int length = header.getInt(0);
    if (length <= 0 || length > fileSize - offset - HEADER_BYTES) {
      return null;
    }
    ByteBuffer payload = ByteBuffer.allocate(length);
    file.read(offset + HEADER_BYTES, payload);
    return computeChecksum(payload.flip().duplicate()) == header.getInt(Integer.BYTES)
        ? payload
        : null;
  }

  /** Returns {@code version}, or throws unless it is from 1 to {@code newestVersion}. */
  public static int checkVersion(String fileName, int version, int newestVersion)
      throws IOException {
    if (version < 1 || version > newestVersion) {
      throw new IOException(
          "%s has format version %d, and this release reads up to version %d. Run the release that wrote it, or a later one"
              .formatted(fileName, version, newestVersion));
    }
    return version;
  }

  /** Returns null unless an intact frame of at most {@code maxLength} starts at {@code offset}. */
  public static @Nullable ByteBuffer copyPayload(ByteBuffer bytes, int offset, int maxLength) {
    int length = readLength(bytes, offset);
    return length == 0 || length > maxLength || computeSyndrome(bytes, offset, length) != 0
        ? null
        : ByteBuffer.allocate(length).put(0, bytes, offset + HEADER_BYTES, length);
  }

  /**
   * Returns true if one inverted bit explains why the first frame is invalid, and a torn write does
   * not. That leaves zeros in the bit's whole sector, or from its byte to the end of the file.
   *
   * @param fileOffset the offset of {@code bytes} in their file
   */
  static boolean hasOneFlippedBit(ByteBuffer bytes, int fileOffset) {
    int offset = findFlippedByte(bytes);
    if (offset < 0) {
      return false;
    }
    int sectorOffset = offset - (fileOffset + offset) % SECTOR_BYTES;
    return hasSetBit(bytes, Math.max(0, sectorOffset), sectorOffset + SECTOR_BYTES)
        && hasSetBit(bytes, offset, bytes.limit());
  }

  private static boolean hasSetBit(ByteBuffer bytes, int firstOffset, int endOffset) {
    return IntStream.range(firstOffset, Math.min(bytes.limit(), endOffset))
        .anyMatch(index -> bytes.get(index) != 0);
  }

  /** Returns the offset of the byte in which one inverted bit makes the frame intact, or -1. */
  private static int findFlippedByte(ByteBuffer bytes) {
    int maxLength = bytes.limit() - HEADER_BYTES;
    for (int bit = 0; maxLength > 0 && bit < Integer.SIZE; bit++) {
      int length = bytes.getInt(0) ^ (1 << bit);
      if (length > 0 && length <= maxLength && computeSyndrome(bytes, 0, length) == 0) {
        return getByteIndex(bytes, bit);
      }
    }
    int length = readLength(bytes, 0);
    int syndrome = length == 0 ? 0 : computeSyndrome(bytes, 0, length);
    int bitSyndrome = 1;
    for (long bit = 0; bit < (long) Byte.SIZE * length; bit++) {
      bitSyndrome = (bitSyndrome >>> 1) ^ (-(bitSyndrome & 1) & REFLECTED_CRC32C_POLYNOMIAL);
      if (bitSyndrome == syndrome) {
        return HEADER_BYTES + length - 1 - (int) (bit / Byte.SIZE);
      }
    }
    return Integer.bitCount(syndrome) == 1
        ? Integer.BYTES + getByteIndex(bytes, Integer.numberOfTrailingZeros(syndrome))
        : -1;
  }

  /** Returns which byte of an integer in {@code bytes} has its {@code bit}. */
  private static int getByteIndex(ByteBuffer bytes, int bit) {
    return bytes.order() == ByteOrder.LITTLE_ENDIAN
        ? bit / Byte.SIZE
        : Integer.BYTES - 1 - bit / Byte.SIZE;
  }

  /** Returns 0 if no frame at {@code offset} fits into {@code bytes}. */
  private static int readLength(ByteBuffer bytes, int offset) {
    int maxLength = bytes.limit() - offset - HEADER_BYTES;
    int length = maxLength > 0 ? bytes.getInt(offset) : 0;
    return length > 0 && length <= maxLength ? length : 0;
  }

  private static int computeSyndrome(ByteBuffer bytes, int offset, int length) {
    return computeChecksum(bytes.slice(offset + HEADER_BYTES, length))
        ^ bytes.getInt(offset + Integer.BYTES);
  }

  private static int computeChecksum(ByteBuffer payload) {
    int length = payload.remaining();
    CRC32C crc = new CRC32C();
    crc.update(payload);
    return (int) crc.getValue() ^ length;
  }
}
