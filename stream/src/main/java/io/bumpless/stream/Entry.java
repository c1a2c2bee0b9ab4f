package io.bumpless.stream;

import io.bumpless.model.Value;

/** A reusable view of one tick of a stream. */
public final class Entry {
  private final Value value = new Value();
  private long tick;
  private long epoch;
  private long activationTick;
  private long provenance;

  /**
   * Sets everything but the value.
   *
   * @param activationTick the first tick of {@code epoch}
   * @param provenance digest of the name and version of every component that contributed; 0 for a
   *     sealed input
   */
  public void setHeader(long tick, long epoch, long activationTick, long provenance) {
    this.tick = tick;
    this.epoch = epoch;
    this.activationTick = activationTick;
    this.provenance = provenance;
  }

  public long tick() {
    return tick;
  }

  public long epoch() {
    return epoch;
  }

  public long activationTick() {
    return activationTick;
  }

  public long provenance() {
    return provenance;
  }

  public Value value() {
    return value;
  }

  boolean hasSameContent(Entry other) {
    return epoch == other.epoch
        && provenance == other.provenance
        && value.hasSameContent(other.value);
  }

  Entry copy() {
    Entry copy = new Entry();
    copy.setHeader(tick, epoch, activationTick, provenance);
    copy.value.wrap(value.kind(), value.copyPayload(), 0, value.length());
    return copy;
  }
}
