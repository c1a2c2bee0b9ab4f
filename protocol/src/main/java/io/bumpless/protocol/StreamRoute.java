package io.bumpless.protocol;

import java.util.List;

/** The nodes that publish each of {@code streamIds}: a component's hosts or a group's gateways. */
public record StreamRoute(List<String> publishers, int[] streamIds) {}
