package io.bumpless.gateway.delivery;

import io.bumpless.gateway.delivery.log.ResultLog;
import io.bumpless.gateway.delivery.log.ResultRepairs;
import io.bumpless.gateway.delivery.session.SessionTable;
import io.bumpless.runtime.Environment;
import io.bumpless.stream.StreamHub;
import java.util.Queue;

/**
 * What the groups of one gateway share.
 *
 * @param readyGroups the groups that have work for the end of this turn
 */
record DeliveryContext(
    Environment environment,
    StreamHub hub,
    CommandGaps gaps,
    Sealer sealer,
    SessionTable sessions,
    ResultLog log,
    ResultRepairs repairs,
    CycleCountStore counts,
    WindowBudget windowBudget,
    LoadShedder shedder,
    Queue<GroupDelivery> readyGroups) {}
