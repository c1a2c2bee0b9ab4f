package io.bumpless.protocol.substation;

/**
 * The position of one {@code Attach} among those whose bindings together exceed a frame. It travels
 * as a negative generation.
 */
public record AttachPart(long generation, int index, int count) {
  /** Exceeds the parts of the most substations with the longest names. */
  public static final int MAX_COUNT = 16;

  /** Takes a negative generation. */
  public static AttachPart decodeGeneration(long encoded) {
    long bits = -encoded;
    return new AttachPart(
        bits / MAX_COUNT / MAX_COUNT,
        Math.floorMod(bits / MAX_COUNT, MAX_COUNT),
        Math.floorMod(bits, MAX_COUNT) + 1);
  }

  public long encodeGeneration() {
    return -((generation * MAX_COUNT + index) * MAX_COUNT + count - 1);
  }
}
