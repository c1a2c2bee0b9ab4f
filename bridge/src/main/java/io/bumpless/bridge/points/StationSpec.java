package io.bumpless.bridge.points;

import java.util.List;

/**
 * One device, which is the substation {@code name} of the network.
 *
 * @param address the common address of its ASDUs, or its Modbus unit identifier
 * @param timeoutMs the limit for connecting, and for each response
 * @param pollMs the interval of Modbus reads, or of general interrogations
 * @param isLowWordFirst the order of the two Modbus registers of a 32-bit value
 * @param hasTimeTags true if IEC 60870-5-104 commands carry the time at which they are sent
 */
public record StationSpec(
    String name,
    Protocol protocol,
    String host,
    int port,
    int address,
    int timeoutMs,
    int pollMs,
    boolean isLowWordFirst,
    boolean hasTimeTags,
    List<MeasurementSpec> measurements,
    List<CommandSpec> commands) {}
