# Opens the breaker of a feeder whose voltage is below 0.8 per unit for 200 ms.
rate_hz: 20
deadline_ms: 100
input_wait_ms: 40
replicas: 3
substations:
  - {name: feeder, command_from: dispatcher}
components:
  - {name: voltage, type: phasor-aggregator, version: "1", inputs: [feeder], wcet_us: 100, params: {columns: [0], bases: [20000]}}
  - {name: stage, type: under-voltage, version: "1", inputs: [voltage], wcet_us: 100, params: {phasors: [0], threshold_pu: 0.8, delay_ticks: 4}}
  - {name: dispatcher, type: breaker-dispatcher, version: "1", inputs: [stage], wcet_us: 100}
