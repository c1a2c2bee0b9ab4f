package io.bumpless.client.substation;

/**
 * The output of a substation's {@code command_from} component at one tick.
 *
 * @param epoch the configuration version that computed it
 * @param provenance digest of the name and version of every component that contributed
 * @param receivedUs arrival of the first copy, as time since the start of the tick
 */
public record Command(
    String substation, long tick, long epoch, long provenance, byte[] payload, long receivedUs) {}
