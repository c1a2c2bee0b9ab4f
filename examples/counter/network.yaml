rate_hz: 20
deadline_ms: 100
input_wait_ms: 40
replicas: 3
substations:
  - {name: north, command_from: counter}
components:
  - {name: counter, type: counter, artifact: counter.jar, version: "1", inputs: [north], wcet_us: 10}
