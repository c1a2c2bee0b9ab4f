package io.bumpless.protocol.api;

import java.util.List;

/** Whether {@code node} can stop now at no cost to any cycle, and if not, why. */
public record StopVerdict(String node, boolean isSafe, List<String> reasons) {}
