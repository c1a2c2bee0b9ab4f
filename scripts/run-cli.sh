# shellcheck shell=bash
# Sourced by the launchers, with JAVA_HOME and library_directory set. Replaces the shell with the JVM.

options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:-UsePerfData)
cache="$library_directory/bumpless.aot"
# A cache that is missing or from another JDK is ignored. It requires the class path in this order.
options+=(-Dbumpless.aotCache="$cache" -Xlog:aot=off)
class_path="$(printf '%s\n' "$library_directory"/*.jar | LC_ALL=C sort | paste -sd:)"
case "${1:-}" in
  # A garbage collection pause in the load generator would count against the cycles.
  rig | demo) options+=(-XX:+UseZGC -Xms256m -XX:SoftMaxHeapSize=512m -XX:MaxRAMPercentage=50) ;;
  # These load so few classes that linking the whole cache would take longer.
  "" | -* | validate) options+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1) ;;
  *) options+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:AOTCache="$cache") ;;
esac
# On a small machine, the rig's optimizing compiler would take its cores from the cluster.
[ "$(nproc)" -gt 4 ] || options+=(-XX:TieredStopAtLevel=1)
# shellcheck disable=SC2086,SC2154
exec "$JAVA_HOME/bin/java" "${options[@]}" ${BUMPLESS_JAVA_OPTIONS:-} -cp "$class_path" \
  io.bumpless.cli.Main "$@"
