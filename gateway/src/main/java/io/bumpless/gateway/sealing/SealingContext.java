package io.bumpless.gateway.sealing;

import io.bumpless.gateway.delivery.SubstationProbe;
import io.bumpless.runtime.Environment;
import io.bumpless.stream.StreamHub;
import java.util.List;
import java.util.Map;

/** What all groups of one gateway share. */
record SealingContext(
    Environment environment,
    StreamHub hub,
    PeerLinks links,
    SealLog sealLog,
    LogSpace logSpace,
    InputBudget inputBudget,
    ExpiryClock expiryClock,
    Map<Integer, List<String>> gatewaysByGroup,
    SealingCounters counters,
    SubstationProbe probe,
    Runnable onStatusChange) {}
