package io.bumpless.protocol.substation;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Computes the hash that identifies an input: 1 plus the remainder of the payload, as a big-endian
 * integer, modulo a prime. Its CRC-32 does not suffice, because that is one constant for all
 * payloads that end in their own CRC-32.
 *
 * <p>A gateway hashes every input on its event loop, without the optimizing compiler, whose
 * intrinsics the JDK's message digests need.
 */
public final class InputHasher {
  /** The hash in a record without an input, or in one that an earlier release logged. */
  public static final long NO_HASH = 0;

  /** The upper 32 bits of the identifier of a session whose results have hashes. */
  private static final long SESSION_PREFIX = 0x4841_5348;

  /** The remainder of 2^63 modulo {@link #PRIME}. It is below 2^30. */
  private static final long PRIME_OFFSET = 790_347_031;

  private static final long PRIME = Long.MAX_VALUE - PRIME_OFFSET + 1;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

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
    int index = offset;
    long residue = 0;
    for (; index < offset + length % Integer.BYTES; index++) {
      residue = (residue << Byte.SIZE) | Byte.toUnsignedLong(array[index]);
    }
    for (; index < offset + length; index += Integer.BYTES) {
      long word = Integer.toUnsignedLong((int) WORDS.get(array, index));
      // Splits residue * 2^32 + word at bit 63. Both terms are below 2^63, so their unsigned sum
      // does not overflow.
      residue = (residue >>> 31) * PRIME_OFFSET + (((residue << 32) & Long.MAX_VALUE) | word);
    }
    return Long.remainderUnsigned(residue, PRIME) + 1;
  }
}
