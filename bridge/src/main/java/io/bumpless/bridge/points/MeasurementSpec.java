package io.bumpless.bridge.points;

/**
 * One value of a station's input.
 *
 * @param bitIndex for a bit in a Modbus register, from 0 for the least significant; otherwise 0
 */
public record MeasurementSpec(String name, Point point, int bitIndex) {}
