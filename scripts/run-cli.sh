# shellcheck shell=bash
# Sourced by the launchers, with JAVA_HOME and library_directory set. Replaces the shell with the JVM.

# The JVM decodes arguments in the locale's encoding, which is ASCII under cron or systemd.
case "${LC_ALL:-${LC_CTYPE:-${LANG:-C}}}" in
  C | POSIX) export LC_ALL=C.UTF-8 ;;
esac
options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:-UsePerfData)
# Components must see the same exception messages as on a worker, also once they are compiled.
options+=(-XX:-OmitStackTraceInFastThrow)
# They must also see the same order of a HashMap's keys with equal hash codes.
options+=(-XX:+UnlockExperimentalVMOptions -XX:hashCode=3)
# A cache that is missing or from another JDK is ignored.
options+=(-Dbumpless.aotCache="$library_directory/bumpless.aot" -Xlog:aot=off)
source "$(dirname "${BASH_SOURCE[0]}")/library-options.sh"
case "${1:-}" in
  # A pause in the load generator counts against the cycles. So it loads no class during a run, and
  # collects rarely, in memory that is mapped already.
  rig | demo)
    young_mib=$(($(nproc) > 16 ? 2560 : $(nproc) * 160))
    options+=(-XX:+UseParallelGC -XX:-UseAdaptiveSizePolicy -Xmn${young_mib}m -Xms$((young_mib + 128))m)
    options+=(-XX:MaxRAMPercentage=50 -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch -XX:MetaspaceSize=192m)
    options+=(-XX:ReservedCodeCacheSize=240m -XX:SweeperThreshold=50 -XX:AOTCache="$library_directory/bumpless.aot")
    options+=(-Dbumpless.realTime=true -XX:-UseDynamicNumberOfGCThreads -XX:CompileThresholdScaling=0.2 -XX:+UseCompactObjectHeaders)
    ;;
  # A collection pause makes commands late, and lets the standby take over (journal/bridge.md).
  bridge) options+=(-XX:+UseZGC -XX:SoftMaxHeapSize=384m -XX:+UseCompactObjectHeaders -XX:MetaspaceSize=192m) ;;
  *) options+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:SharedArchiveFile="$library_directory/commands.jsa" -Xlog:cds=off) ;;
esac
# On a small machine, the rig's optimizing compiler would take its cores from the cluster. On busy cores, the rig's
# real-time threads have also stalled for a second with it (journal/real-time-scheduling.md). Only large loads need it.
[ "$(nproc)" -gt 16 ] || [ "${1:-}" = bridge ] || options+=(-XX:TieredStopAtLevel=1)
# shellcheck disable=SC2086,SC2154
exec "$JAVA_HOME/bin/java" "${options[@]}" ${BUMPLESS_JAVA_OPTIONS:-} "${library_options[@]}" \
  io.bumpless.cli.Main "$@"
