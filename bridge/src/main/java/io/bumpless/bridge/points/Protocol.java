package io.bumpless.bridge.points;

/** How a bridge talks to a station. */
public enum Protocol {
  IEC104(2404, 0xFFFE, 0xFF_FFFF, 60_000),
  MODBUS(502, 0xFF, 0xFFFF, 100);

  final int defaultPort;
  final int maxStationAddress;
  final int maxPointAddress;
  final int defaultPollMs;

  Protocol(int defaultPort, int maxStationAddress, int maxPointAddress, int defaultPollMs) {
    this.defaultPort = defaultPort;
    this.maxStationAddress = maxStationAddress;
    this.maxPointAddress = maxPointAddress;
    this.defaultPollMs = defaultPollMs;
  }

  /** Returns the lowest station and point address. IEC 60870-5-104 reserves 0. */
  int getMinAddress() {
    return this == IEC104 ? 1 : 0;
  }
}
