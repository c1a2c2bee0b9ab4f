package io.bumpless.protocol;

import java.util.List;

/**
 * The nodes that publish each of {@code streamIds}: a component's hosts or a group's gateways.
 *
 * @param isVoted true if a subscriber waits for two equal copies instead of taking the first
 */
public record StreamRoute(List<String> publishers, boolean isVoted, int[] streamIds) {}
