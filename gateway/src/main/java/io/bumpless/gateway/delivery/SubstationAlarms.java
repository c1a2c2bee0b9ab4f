package io.bumpless.gateway.delivery;

import io.bumpless.protocol.AlarmText;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The alarms that the clients of a group's substations have reported in the last seconds. */
final class SubstationAlarms {
  private static final int LIFETIME_INTERVAL_COUNT = 3;

  private record Alarm(String description, long interval) {}

  /** By substation and client, because redundant clients can see different problems. */
  private final Map<String, SortedMap<String, Alarm>> alarms = new HashMap<>();

  private long interval;

  void recordAlarm(String substation, String client, String description) {
    alarms
        .computeIfAbsent(substation, _ -> new TreeMap<>())
        .put(client, new Alarm(AlarmText.normalizeDescription(description), interval));
  }

  /** Call it once a second. */
  void finishInterval() {
    interval++;
    for (SortedMap<String, Alarm> alarmsByClient : alarms.values()) {
      alarmsByClient
          .values()
          .removeIf(alarm -> interval - alarm.interval >= LIFETIME_INTERVAL_COUNT);
    }
    alarms.values().removeIf(Map::isEmpty);
  }

  boolean isEmpty() {
    return alarms.isEmpty();
  }

  /** Returns the descriptions of all clients, or an empty string. */
  String describeAlarms(String substation) {
    SortedMap<String, Alarm> alarmsByClient = alarms.get(substation);
    return alarmsByClient == null
        ? ""
        : alarmsByClient.values().stream()
            .map(Alarm::description)
            .distinct()
            .collect(Collectors.joining("; "));
  }
}
