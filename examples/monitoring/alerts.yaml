groups:
  - name: bumpless
    rules:
      - alert: BumplessMissedCycles
        expr: increase(bumpless_region_missed_cycles_total[1m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Region {{ $labels.region }} missed cycles"}
      - alert: BumplessRegionUnavailable
        expr: bumpless_region_unavailable > 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "Region {{ $labels.region }} cannot run"}
      - alert: BumplessRedundancyLost
        expr: bumpless_region_degraded > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Region {{ $labels.region }} lacks a replica"}
      - alert: BumplessNodeDown
        expr: bumpless_node_up == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} does not answer"}
      - alert: BumplessDivergence
        expr: increase(bumpless_node_divergences_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} received differing copies of an output"}
      - alert: BumplessClockError
        expr: abs(bumpless_node_clock_offset_seconds) > 0.01
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.node }} differs from the leader clock by over 10 ms"}
      - alert: BumplessActivationStuck
        expr: bumpless_change_age_seconds{state="committed"} > 30
        labels: {severity: warning}
        annotations: {summary: "A committed change is not applied after 30 s"}
      - alert: BumplessRetentionAlmostFull
        expr: bumpless_node_retained_bytes > 0.8 * bumpless_node_retention_limit_bytes
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} has used 80% of its retention space"}
      - alert: BumplessHistoryUnderOneWeek
        # The second condition leaves out a new gateway, whose history is still growing.
        expr: bumpless_node_input_history_seconds < 7 * 86400 and delta(bumpless_node_input_history_seconds[1h]) < 1800
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.node }} is too small to explain cycles a week later"}
      - alert: BumplessCertificateExpiring
        expr: bumpless_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days"}
      - alert: BumplessNoLeader
        expr: absent(bumpless_manager_leader == 1)
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "No manager leads, so changes and repair wait"}
