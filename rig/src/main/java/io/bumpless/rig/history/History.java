package io.bumpless.rig.history;

import java.util.List;

/** What the clients of a run saw, except for the cycles, which are too many to hold in memory. */
public record History(
    RunRecord run,
    List<ChangeRecord> changes,
    List<FaultRecord> faults,
    List<AbsentLinkRow> absentLinks) {}
