# shellcheck shell=bash
# Sourced by the launchers, with JAVA_HOME and library_directory set. Replaces the shell with the JVM.

options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:-UsePerfData)
case "${1:-}" in
  # A garbage collection pause in the load generator would count against the cycles.
  rig | demo) options+=(-XX:+UseZGC -Xms256m -XX:SoftMaxHeapSize=512m -XX:MaxRAMPercentage=50) ;;
  *) options+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1) ;;
esac
# shellcheck disable=SC2086,SC2154
exec "$JAVA_HOME/bin/java" "${options[@]}" ${BUMPLESS_JAVA_OPTIONS:-} -cp "$library_directory/*" \
  io.bumpless.cli.Main "$@"
