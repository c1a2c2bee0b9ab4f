package io.bumpless.protocol.api;

import java.util.List;

/** A running component, and the workers that host it. {@code readyNodes} are up and caught up. */
public record ComponentStatus(
    String name,
    String region,
    String type,
    String version,
    List<String> inputs,
    List<String> nodes,
    List<String> readyNodes,
    long stateBytes) {}
