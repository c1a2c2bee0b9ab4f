package io.bumpless.bridge.points;

import java.util.List;

/** The stations of a bridge, as {@link PointListReader} has checked them. */
public record PointList(int rateHz, List<StationSpec> stations) {}
