package io.bumpless.benchmarks.state;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What one node holds after a full garbage collection, or the maximum of each over several nodes.
 *
 * @param offHeapKib the memory that is allocated from the C library, which includes all state
 */
record NodeResources(
    long heapKib,
    long metaspaceKib,
    long offHeapKib,
    long threadCount,
    long descriptorCount,
    long diskKib) {
  static NodeResources measureNode(ProcessHandle process, Path dataDirectory) throws IOException {
    // The histogram counts live objects, so it collects garbage and unloads classes first.
    long heapBytes = findNumber(runJcmd(process, "GC.class_histogram"), "Total +\\d+ +(\\d+)");
    String metaspace = runJcmd(process, "VM.metaspace basic scale=1");
    String allocator = runJcmd(process, "System.native_heap_info");
    String totals = allocator.substring(allocator.lastIndexOf("</heap>") + 1);
    long offHeapBytes =
        findNumber(totals, "\"current\" size=\"(\\d+)")
            + findAllocatorTotal(totals, "mmap")
            - findAllocatorTotal(totals, "fast")
            - findAllocatorTotal(totals, "rest");
    Path processDirectory = Path.of("/proc", Long.toString(process.pid()));
    return new NodeResources(
        heapBytes >> 10,
        findNumber(metaspace, "Both: +(\\d+) bytes used") >> 10,
        offHeapBytes >> 10,
        countEntries(processDirectory.resolve("task")),
        countEntries(processDirectory.resolve("fd")),
        findNumber(runCommand("du", "-sk", dataDirectory.toString()), "(?m)^(\\d+)\\t"));
  }

  NodeResources mergeMaximum(NodeResources other) {
    return new NodeResources(
        Math.max(heapKib, other.heapKib),
        Math.max(metaspaceKib, other.metaspaceKib),
        Math.max(offHeapKib, other.offHeapKib),
        Math.max(threadCount, other.threadCount),
        Math.max(descriptorCount, other.descriptorCount),
        Math.max(diskKib, other.diskKib));
  }

  /** Reads one total of malloc_info(3): mapped blocks, or one of two kinds of free ones. */
  private static long findAllocatorTotal(String totals, String type) throws IOException {
    return findNumber(totals, "\"" + type + "\" count=\"\\d+\" size=\"(\\d+)");
  }

  private static String runJcmd(ProcessHandle process, String command) throws IOException {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    return runCommand(
        "nice",
        jcmd.toString(),
        "-J-XX:TieredStopAtLevel=1",
        Long.toString(process.pid()),
        command);
  }

  private static String runCommand(String... command) throws IOException {
    try (var output =
        new ProcessBuilder(command).redirectErrorStream(true).start().getInputStream()) {
      return new String(output.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static long findNumber(String text, String pattern) throws IOException {
    Matcher matcher = Pattern.compile(pattern).matcher(text);
    if (!matcher.find()) {
      throw new IOException("pattern " + pattern + " does not match the output: " + text);
    }
    return Long.parseLong(matcher.group(1));
  }

  private static long countEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.count();
    }
  }
}
