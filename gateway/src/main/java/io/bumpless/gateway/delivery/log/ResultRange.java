package io.bumpless.gateway.delivery.log;

/**
 * A read of the result log.
 *
 * @param endTick the tick after the last one
 * @param maxBytes the read ends with the block that reaches this size
 */
public record ResultRange(int groupId, long firstTick, long endTick, int maxBytes) {}
