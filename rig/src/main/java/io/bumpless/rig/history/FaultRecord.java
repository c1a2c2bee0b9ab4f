package io.bumpless.rig.history;

import java.util.List;

/** A line of faults.jsonl, with Unix times on the rig's clock. */
public record FaultRecord(String fault, List<String> nodes, long startedUs, long endedUs) {}
