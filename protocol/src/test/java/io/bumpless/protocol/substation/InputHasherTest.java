package io.bumpless.protocol.substation;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InputHasherTest {
  private static final BigInteger PRIME =
      BigInteger.TWO.pow(63).subtract(BigInteger.valueOf(790_347_031));

  @Test
  void computesTheDocumentedRemainder() {
    assertThat(PRIME.isProbablePrime(64)).isTrue();
    Random random = new Random(1);
    for (int length = 0; length < 300; length++) {
      byte[] array = new byte[length + 8];
      random.nextBytes(array);
      assertHash(array, random.nextInt(8), length);
    }
  }

  @Test
  void doesNotOverflowOnTheLargestPayload() {
    byte[] array = new byte[64 << 10];
    Arrays.fill(array, (byte) 0xFF);
    assertHash(array, 0, array.length);
  }

  private static void assertHash(byte[] array, int offset, int length) {
    long expected = new BigInteger(1, array, offset, length).mod(PRIME).longValueExact() + 1;
    assertThat(new InputHasher().computeHash(array, offset, length)).isEqualTo(expected);
  }
}
