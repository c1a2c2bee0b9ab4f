# Only the leader reports the cluster, so each rule aggregates over the managers: an alert keeps its
# identity, and a count its history, when the leader changes. keep_firing_for bridges an election.
# docs/runbook.md has an entry for each alert, and alerts-test.yaml tests them.
groups:
  - name: bumpless
    interval: 5s
    rules:
      - alert: BumplessMissedCycles
        # increase() would lose the misses between one leader's last sample and the next one's first.
        expr: max by (region) (bumpless_region_missed_cycles_total) - min by (region) (min_over_time(bumpless_region_missed_cycles_total[2m])) > 0
        labels: {severity: critical}
        annotations: {summary: "Region {{ $labels.region }} missed {{ $value }} cycles in 2 minutes"}
      - alert: BumplessRegionUnavailable
        expr: max by (region) (bumpless_region_unavailable) > 0
        for: 10s
        keep_firing_for: 15s
        labels: {severity: critical}
        annotations: {summary: "Region {{ $labels.region }} delivers no commands"}
      - alert: BumplessComponentFailing
        expr: max by (region, subject) (max_over_time(bumpless_region_problem{kind=~"steps_failing|component_failed"}[1m]))
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.subject }} fails in region {{ $labels.region }}"}
      - alert: BumplessGatewayDown
        expr: max by (node) (bumpless_node_problem{kind="gateway_down"})
        keep_firing_for: 15s
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.node }} is down, and regions stop if another gateway fails or restarts.
            Start it, or run `bumpless node replace {{ $labels.node }}`
      - alert: BumplessGatewayCannotVote
        expr: max by (node) (bumpless_node_problem{kind="gateway_cannot_vote"})
        keep_firing_for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} cannot vote until the gateway that is down returns or is replaced"}
      - alert: BumplessDivergence
        expr: max by (node) (increase(bumpless_node_divergences_total[5m])) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} received differing copies of an output"}
      - alert: BumplessRetentionAlmostFull
        expr: max by (node) (bumpless_node_retained_bytes > 0.8 * bumpless_node_retention_limit_bytes)
        for: 1m
        keep_firing_for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} has used 80% of its retention space"}
      - alert: BumplessNoLeader
        expr: absent(bumpless_manager_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No manager leads, so changes, repair and the other alerts wait"}
      - alert: BumplessRedundancyLost
        expr: max by (region) (bumpless_region_degraded) > 0
        for: 1m
        keep_firing_for: 15s
        labels: {severity: warning}
        annotations: {summary: "Region {{ $labels.region }} lacks a replica"}
      - alert: BumplessNodeDown
        expr: max by (node, role) (bumpless_node_up) == 0 unless on (node) bumpless_node_retired == 1
        for: 1m
        keep_firing_for: 15s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} does not answer"}
      - alert: BumplessSubstationSilent
        expr: max by (region) (bumpless_region_problem{kind="substation_silent"})
        for: 30s
        keep_firing_for: 15s
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} substations of region {{ $labels.region }} have no accepted inputs"}
      - alert: BumplessAlarm
        expr: sum by (region) (max by (region, kind) (bumpless_region_problem{kind=~"component_alarm|substation_alarm"}))
        for: 10s
        keep_firing_for: 15s
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} components or substations of region {{ $labels.region }} report an alarm"}
      - alert: BumplessStepsOverrunning
        expr: max by (region) (bumpless_region_problem{kind="steps_overrunning"})
        for: 5m
        keep_firing_for: 15s
        labels: {severity: warning}
        annotations: {summary: "Steps in region {{ $labels.region }} take longer than declared"}
      - alert: BumplessClockError
        expr: max by (node) (abs(bumpless_node_clock_offset_seconds)) > 0.01
        for: 1m
        keep_firing_for: 15s
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.node }} differs from the leader clock by over 10 ms"}
      - alert: BumplessActivationStuck
        expr: max(bumpless_change_age_seconds{state="committed"}) > 30
        keep_firing_for: 15s
        labels: {severity: warning}
        annotations: {summary: "A committed change is not applied after 30 s"}
      - alert: BumplessHistoryUnderOneWeek
        # The second condition leaves out a new gateway, whose history is still growing.
        expr: >-
          max by (node) (bumpless_node_input_history_seconds) < 7 * 86400
          and delta(max by (node) (bumpless_node_input_history_seconds)[1h:1m]) < 1800
        for: 2h
        keep_firing_for: 15s
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.node }} is too small to explain cycles a week later"}
      - alert: BumplessCertificateExpiring
        expr: bumpless_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days"}
