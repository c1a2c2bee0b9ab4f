package io.bumpless.protocol.substation;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Computes the hash that identifies an input: the first 8 bytes of its SHA-256. Its CRC-32 does not
 * suffice, because that is one constant for all payloads that end in their own CRC-32.
 */
public final class InputHasher {
  /** The hash in a record without an input, or in one that an earlier release logged. */
  public static final long NO_HASH = 0;

  /** The upper 32 bits of the identifier of a session whose results have hashes. */
  private static final long SESSION_PREFIX = 0x4841_5348;

  private final MessageDigest sha256;
  private final ByteBuffer result = ByteBuffer.allocate(32).order(ByteOrder.LITTLE_ENDIAN);

  public InputHasher() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }

  /** Returns a session identifier that requests hashes, with the lower 32 of {@code randomBits}. */
  public static long createSessionId(long randomBits) {
    return (SESSION_PREFIX << Integer.SIZE) | (randomBits & 0xFFFF_FFFFL);
  }

  public static boolean requestsHashes(long sessionId) {
    return sessionId >>> Integer.SIZE == SESSION_PREFIX;
  }

  /** Returns true if both hashes are known, and differ. */
  public static boolean areDifferent(long firstHash, long secondHash) {
    return firstHash != secondHash && firstHash != NO_HASH && secondHash != NO_HASH;
  }

  public long computeHash(byte[] array, int offset, int length) {
    sha256.update(array, offset, length);
    try {
      sha256.digest(result.array(), 0, result.capacity());
    } catch (DigestException e) {
      throw new IllegalStateException("a SHA-256 does not fit into 32 bytes", e);
    }
    return result.getLong(0);
  }
}
