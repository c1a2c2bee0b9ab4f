rate_hz: 20
stations:
  - name: feeder
    protocol: modbus
    host: 127.0.0.1
    port: 5020
    address: 1
    measurements:
      - {name: angle, table: input_register, address: 0, type: int16, scale: 0.01}
      - {name: voltage, table: input_register, address: 1, type: uint16}
      - {name: breaker, table: discrete_input, address: 0}
    commands:
      # A dispatcher's command is 2 while the breaker must be open.
      - {name: trip, when: 2, table: coil, address: 0, write: 1, feedback: breaker, expect: 0, catch_up: true}
