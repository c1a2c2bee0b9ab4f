package io.bumpless.bridge;

import java.util.List;
import java.util.stream.Stream;

/**
 * The state of a bridge's stations.
 *
 * @param onlineCount those whose measurements are current
 * @param activeCount the online ones that this bridge serves; it is the standby of the others
 * @param problems one line for each station that has any
 */
public record BridgeReport(
    int stationCount, int onlineCount, int activeCount, List<String> problems) {

  BridgeReport addReport(BridgeReport other) {
    return new BridgeReport(
        stationCount + other.stationCount,
        onlineCount + other.onlineCount,
        activeCount + other.activeCount,
        Stream.concat(problems.stream(), other.problems.stream()).toList());
  }
}
