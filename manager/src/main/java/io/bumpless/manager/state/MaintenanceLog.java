package io.bumpless.manager.state;

/** Applies the log entries that edit hosts, cuts and trust outside a change. */
final class MaintenanceLog {
  private final ClusterState state;

  /** The last version of the desired state that maintenance or a resolution has made. */
  private long version;

  MaintenanceLog(ClusterState state, long version) {
    this.state = state;
    this.version = version;
  }

  long getVersion() {
    return version;
  }

  void applyMaintenance(long index, LogEntry.Maintain entry) {
    DesiredState desired = state.getDesired();
    long minBaseVersion = entry.replacedHostings() == null ? desired.version() : version;
    if (entry.baseVersion() >= minBaseVersion && !state.getSignals().needsRecordsOf(entry.cuts())) {
      version = index;
      state.setDesired(desired.withMaintenance(index, entry));
    }
  }

  void applyRelocation(long index, LogEntry.Relocate entry) {
    DesiredState desired = state.getDesired();
    if (entry.baseVersion() >= version && RelocationConflicts.isApplicable(entry, desired)) {
      replaceDeployment(index, desired.deployment().withHostings(entry.hostings()));
      state.getAdministration().addRelocations(entry.relocations());
    }
  }

  void applyResolution(long index, LogEntry.Resolve entry) {
    DesiredState desired = state.getDesired();
    if (entry.baseVersion() == desired.version()) {
      replaceDeployment(
          index,
          desired
              .deployment()
              .withHostings(entry.hostings())
              .withTrusts(entry.trusts())
              .withCutTicks(entry.cutTicks()));
      for (String description : entry.descriptions()) {
        state.getAdministration().addAction(entry.origin(), description, "resolution");
      }
    }
  }

  void applyDrain(long index, LogEntry.Drain entry) {
    DesiredState desired = state.getDesired();
    if (desired.drainedNodes().contains(entry.node()) != entry.isDrained()) {
      state.setDesired(desired.withDrained(index, entry.node(), entry.isDrained()));
      String verb = entry.isDrained() ? "drained " : "undrained ";
      state.getAdministration().addAction(entry.origin(), verb + entry.node(), "");
    }
  }

  private void replaceDeployment(long index, Deployment deployment) {
    version = index;
    state.setDesired(state.getDesired().withDeployment(index, deployment));
  }
}
