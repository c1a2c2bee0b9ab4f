# Run with `promtool test rules alerts-test.yaml`. Samples are 5 s apart, and instances a and b are managers.
rule_files: [alerts.yaml]
evaluation_interval: 5s
tests:
  - name: Misses during a change of leader fire
    interval: 5s
    input_series:
      - {series: 'bumpless_region_missed_cycles_total{instance="a",region="north"}', values: '100x11 stale'}
      - {series: 'bumpless_region_missed_cycles_total{instance="b",region="north"}', values: '_x14 160x60'}
    alert_rule_test:
      - {alertname: BumplessMissedCycles, eval_time: 55s, exp_alerts: []}
      - alertname: BumplessMissedCycles
        eval_time: 75s
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "Region north missed 60 cycles in 2 minutes"}
      - {alertname: BumplessMissedCycles, eval_time: 4m, exp_alerts: []}

  - name: Old misses do not fire when a former leader leads again
    interval: 5s
    input_series:
      - {series: 'bumpless_region_missed_cycles_total{instance="a",region="north"}', values: '100x5 stale _x33 160x30'}
      - {series: 'bumpless_region_missed_cycles_total{instance="b",region="north"}', values: '_x7 160x31 stale'}
    alert_rule_test:
      - {alertname: BumplessMissedCycles, eval_time: 190s, exp_alerts: []}
      - {alertname: BumplessMissedCycles, eval_time: 205s, exp_alerts: []}
      - {alertname: BumplessMissedCycles, eval_time: 4m, exp_alerts: []}

  - name: A restart of all gateways fires only for new misses
    interval: 5s
    input_series:
      - {series: 'bumpless_region_missed_cycles_total{instance="a",region="north"}', values: '125611x11 stale _x5 125611x9 125631x9'}
    alert_rule_test:
      - {alertname: BumplessMissedCycles, eval_time: 95s, exp_alerts: []}
      - alertname: BumplessMissedCycles
        eval_time: 145s
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "Region north missed 20 cycles in 2 minutes"}

  - name: A dead gateway fires at once, and stays one alert through an election
    interval: 5s
    input_series:
      - {series: 'bumpless_node_problem{instance="a",node="gateway-0",kind="gateway_down"}', values: '_x2 1x9 stale'}
      - {series: 'bumpless_node_problem{instance="b",node="gateway-0",kind="gateway_down"}', values: '_x14 1x9 stale'}
      - {series: 'bumpless_node_problem{instance="b",node="gateway-1",kind="gateway_cannot_vote"}', values: '_x20 1x3 stale'}
    alert_rule_test:
      - {alertname: BumplessGatewayDown, eval_time: 5s, exp_alerts: []}
      - alertname: BumplessGatewayDown
        eval_time: 10s
        exp_alerts:
          - exp_labels: {severity: critical, node: gateway-0}
            exp_annotations: {summary: "gateway-0 is down, and regions stop if another gateway fails or restarts. Start it, or run `bumpless node replace gateway-0`"}
      - alertname: BumplessGatewayDown
        eval_time: 65s
        exp_alerts:
          - exp_labels: {severity: critical, node: gateway-0}
            exp_annotations: {summary: "gateway-0 is down, and regions stop if another gateway fails or restarts. Start it, or run `bumpless node replace gateway-0`"}
      - alertname: BumplessGatewayCannotVote
        eval_time: 100s
        exp_alerts:
          - exp_labels: {severity: critical, node: gateway-1}
            exp_annotations: {summary: "gateway-1 cannot vote until the gateway that is down returns or is replaced"}
      - {alertname: BumplessGatewayDown, eval_time: 3m, exp_alerts: []}

  - name: An election does not fire, but a lasting lack of a leader does
    interval: 5s
    input_series:
      - {series: 'bumpless_manager_leader{instance="a"}', values: '1x11 stale'}
      - {series: 'bumpless_manager_leader{instance="b"}', values: '0x13 1x9 0x20'}
    alert_rule_test:
      - {alertname: BumplessNoLeader, eval_time: 65s, exp_alerts: []}
      - {alertname: BumplessNoLeader, eval_time: 100s, exp_alerts: []}
      - alertname: BumplessNoLeader
        eval_time: 160s
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No manager leads, so changes, repair and the other alerts wait"}

  - name: Problems of a region
    interval: 5s
    input_series:
      - {series: 'bumpless_region_unavailable{region="north"}', values: '1x80'}
      - {series: 'bumpless_region_unavailable{region="south"}', values: '0x80'}
      - {series: 'bumpless_region_degraded{region="north"}', values: '3x80'}
      - {series: 'bumpless_region_degraded{region="south"}', values: '3x5 0x75'}
      - {series: 'bumpless_region_problem{region="north",kind="steps_failing",subject="relay"}', values: '1x80'}
      - {series: 'bumpless_region_problem{region="north",kind="substation_silent",subject="sub-1"}', values: '2x80'}
      - {series: 'bumpless_region_problem{region="north",kind="steps_overrunning",subject="estimator"}', values: '1x80'}
      - {series: 'bumpless_region_problem{region="north",kind="component_alarm",subject="dispatcher"}', values: '1x80'}
      - {series: 'bumpless_region_problem{region="north",kind="substation_alarm",subject="sub-2"}', values: '2x80'}
    alert_rule_test:
      - alertname: BumplessAlarm
        eval_time: 15s
        exp_alerts:
          - exp_labels: {severity: warning, region: north}
            exp_annotations: {summary: "3 components or substations of region north report an alarm"}
      - alertname: BumplessRegionUnavailable
        eval_time: 10s
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "Region north delivers no commands"}
      - alertname: BumplessRedundancyLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, region: north}
            exp_annotations: {summary: "Region north lacks a replica"}
      - alertname: BumplessComponentFailing
        eval_time: 5s
        exp_alerts:
          - exp_labels: {severity: critical, region: north, subject: relay}
            exp_annotations: {summary: "relay fails in region north"}
      - alertname: BumplessSubstationSilent
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: warning, region: north}
            exp_annotations: {summary: "2 substations of region north have no accepted inputs"}
      - alertname: BumplessStepsOverrunning
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, region: north}
            exp_annotations: {summary: "Steps in region north take longer than declared"}

  - name: Problems of gateway-0, beside the healthy gateway-1
    interval: 5s
    input_series:
      - {series: 'bumpless_node_up{node="gateway-0"}', values: '0x20'}
      - {series: 'bumpless_node_up{node="gateway-1"}', values: '1x20'}
      - {series: 'bumpless_node_up{node="worker-9"}', values: '0x20'}
      - {series: 'bumpless_node_retired{node="worker-9"}', values: '1x20'}
      - {series: 'bumpless_node_divergences_total{node="gateway-0"}', values: '4x5 5x15'}
      - {series: 'bumpless_node_divergences_total{node="gateway-1"}', values: '4x20'}
      - {series: 'bumpless_node_retained_bytes{node="gateway-0"}', values: '81x20'}
      - {series: 'bumpless_node_retained_bytes{node="gateway-1"}', values: '79x20'}
      - {series: 'bumpless_node_retention_limit_bytes{node="gateway-0"}', values: '100x20'}
      - {series: 'bumpless_node_retention_limit_bytes{node="gateway-1"}', values: '100x20'}
      - {series: 'bumpless_node_clock_offset_seconds{node="gateway-0"}', values: '-0.02x20'}
      - {series: 'bumpless_node_clock_offset_seconds{node="gateway-1"}', values: '0.002x20'}
      - {series: 'bumpless_node_input_history_seconds{node="gateway-0"}', values: '86400x1600'}
      - {series: 'bumpless_node_input_history_seconds{node="gateway-1"}', values: '0+5x1600'}
    alert_rule_test:
      - alertname: BumplessNodeDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, node: gateway-0}
            exp_annotations: {summary: "gateway-0 does not answer"}
      - alertname: BumplessDivergence
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, node: gateway-0}
            exp_annotations: {summary: "gateway-0 received differing copies of an output"}
      - alertname: BumplessRetentionAlmostFull
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, node: gateway-0}
            exp_annotations: {summary: "gateway-0 has used 80% of its retention space"}
      - alertname: BumplessClockError
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, node: gateway-0}
            exp_annotations: {summary: "The clock of gateway-0 differs from the leader clock by over 10 ms"}
      - alertname: BumplessHistoryUnderOneWeek
        eval_time: 130m
        exp_alerts:
          - exp_labels: {severity: warning, node: gateway-0}
            exp_annotations: {summary: "The disk of gateway-0 is too small to explain cycles a week later"}

  - name: A stuck change and an expiring certificate
    interval: 5s
    input_series:
      - {series: 'bumpless_change_age_seconds{state="committed"}', values: '0+5x20'}
      - {series: 'bumpless_change_age_seconds{state="held"}', values: '900+5x20'}
      - {series: 'bumpless_certificate_expiry_timestamp_seconds{instance="a"}', values: '2500000x20'}
      - {series: 'bumpless_certificate_expiry_timestamp_seconds{instance="b"}', values: '2700000x20'}
    alert_rule_test:
      - {alertname: BumplessActivationStuck, eval_time: 30s, exp_alerts: []}
      - alertname: BumplessActivationStuck
        eval_time: 35s
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A committed change is not applied after 30 s"}
      - alertname: BumplessCertificateExpiring
        eval_time: 5s
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The certificate of a expires within 30 days"}
