package io.bumpless.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.node.TestClusters;
import io.bumpless.protocol.http.ApiLimits;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.host.RoleHost;
import io.bumpless.runtime.security.Credential;
import io.bumpless.worker.Worker;
import java.io.File;
import java.io.FilenameFilter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RatisLogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration PARTITION_DURATION = Duration.ofSeconds(5);
  private static final int MAX_PROPOSAL_ATTEMPTS = 3;

  private enum DiskFault {
    EMPTY,
    OLD,
    CORRUPT
  }

  @TempDir private Path temporaryDirectory;
  private final Map<String, TestManager> managers = new TreeMap<>();
  private final List<String> expectedEntries = new ArrayList<>();
  private final Map<String, PartitionProxy> proxies = new TreeMap<>();
  private ClusterDirectory directory;

  @AfterEach
  void closeResources() throws IOException {
    for (PartitionProxy proxy : proxies.values()) {
      proxy.close();
    }
    stopManagers();
  }

  private void stopManagers() throws IOException {
    for (String name : List.copyOf(managers.keySet())) {
      stopManager(name);
    }
  }

  @Test
  void restartsSingleManagerFromSnapshotAndLog() throws Exception {
    startCluster(1);
    commitEntries(300, 1);
    commitEntries(3, 1);

    stopManagers();
    startManager("manager-0");

    commitEntries(1, 1);
  }

  @Test
  void restartsSingleManagerWithoutItsTornLastEntry() throws Exception {
    startCluster(1);
    commitEntries(3, 2000);
    stopManagers();
    Map.Entry<Path, byte[]> segment =
        readFiles(temporaryDirectory).entrySet().stream()
            .filter(file -> file.getKey().toString().contains("log_inprogress"))
            .findFirst()
            .orElseThrow();
    byte[] intact = segment.getValue();
    int endOffset = intact.length;
    while (intact[endOffset - 1] == 0) {
      endOffset--;
    }
    intact = Arrays.copyOf(intact, endOffset + 4096);
    for (int offset = 0; offset < endOffset; offset++) {
      byte[] corrupt = intact.clone();
      corrupt[offset] ^= 0x40;
      assertThat(TornEntryDetector.isLastEntryTorn(corrupt))
          .as("a flipped bit at offset=%d", offset)
          .isFalse();
    }
    assertThat(TornEntryDetector.isLastEntryTorn(Arrays.copyOf(intact, endOffset - 700))).isTrue();
    Files.write(
        segment.getKey(), Arrays.copyOf(Arrays.copyOf(intact, endOffset - 700), intact.length));
    expectedEntries.removeLast();

    startManager("manager-0");

    commitEntries(1, 1);
  }

  @Test
  @Timeout(120)
  void stopsIfASnapshotCannotBeWritten() throws Exception {
    startCluster(1);
    commitEntries(1, 1);
    try (Stream<Path> paths = Files.walk(temporaryDirectory)) {
      Path snapshotDirectory = paths.filter(path -> path.endsWith("sm")).findFirst().orElseThrow();
      Files.delete(snapshotDirectory);
      Files.createFile(snapshotDirectory);
    }

    try (TestManager manager = managers.remove("manager-0")) {
      for (int index = 0; index < 300; index++) {
        manager.proposeEntry("entry-" + index);
      }

      assertThat(manager.getTermination())
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("cannot write the Raft snapshot");
    }
  }

  @Test
  void electsALeaderAfterPartitionsThatLeaveEveryConnectionSilent() throws Exception {
    startClusterBehindProxies();
    commitEntries(1, 1);

    // A manager that has never led has no connection to lose, so one partition proves nothing.
    for (int partitionIndex = 0; partitionIndex < managers.size(); partitionIndex++) {
      for (PartitionProxy proxy : proxies.values()) {
        proxy.startPartition();
      }
      waitUntil(
          "the leader steps down",
          () -> managers.values().stream().noneMatch(TestManager::isLeader));
      Thread.sleep(PARTITION_DURATION);
      for (PartitionProxy proxy : proxies.values()) {
        proxy.endPartition();
      }

      commitEntries(1, 1);
    }
  }

  @Test
  void largeEntriesCrossSlowLinksOnceAndWithoutAnElection() throws Exception {
    startClusterBehindProxies();
    commitEntries(1, 1);
    TestManager leader = awaitLeader();
    long term = leader.getTerm();
    int entryBytes = 4 << 20;
    proxies.values().forEach(proxy -> proxy.limitRate(entryBytes / 4));

    for (String prefix : List.of("a", "b", "c")) {
      expectedEntries.add(prefix.repeat(entryBytes));
      for (int repetition = 0; repetition < 2; repetition++) {
        leader.proposeEntry(expectedEntries.getLast());
        Thread.sleep(100);
      }
    }
    awaitReplication();

    assertThat(managers.values()).allMatch(manager -> manager.getTerm() == term);
    assertThat(proxies.values()).allMatch(proxy -> proxy.getForwardedBytes() < 4L * entryBytes);
  }

  /** Dropping packets needs privileges, so this checks that the kernel would notice it. */
  @Test
  void theKernelProbesEveryIdleRaftConnection() throws Exception {
    startCluster(3);
    commitEntries(1, 1);
    List<String> ports =
        directory.readCluster().members().stream()
            .map(member -> ":%04X".formatted(member.raftPort()))
            .toList();

    waitUntil(
        "both ends of each connection have a keepalive timer of a few seconds",
        () -> {
          List<String> timers = listTcpTimers(ports);
          return !timers.isEmpty()
              && timers.stream().allMatch(timer -> timer.startsWith("02:000000"));
        });
  }

  @Test
  void partitionedLeaderStepsDownWhileItKeepsProposing() throws Exception {
    startClusterBehindProxies();
    commitEntries(1, 1);
    TestManager leader = awaitLeader();

    for (PartitionProxy proxy : proxies.values()) {
      proxy.startPartition();
    }

    waitUntil(
        "the leader steps down",
        () -> {
          leader.proposeEntry("retried");
          return !leader.isLeader();
        });
  }

  @Test
  void repliesOlderThanTheElectionTimeoutRenewNoLease() throws Exception {
    startClusterBehindProxies();
    waitUntil(
        "a leader has a lease",
        () -> managers.values().stream().anyMatch(TestManager::hasLeaderLease));
    Duration delay = Duration.ofMillis(RatisSettings.MIN_ELECTION_TIMEOUT_MS);

    proxies.values().forEach(proxy -> proxy.delayReplies(delay));
    Thread.sleep(delay);

    for (int checkCount = 0; checkCount < 100; checkCount++) {
      assertThat(managers.values()).noneMatch(TestManager::hasLeaderLease);
      Thread.sleep(20);
    }
  }

  /**
   * With the padding, the snapshot has several chunks, and takes longer than an election timeout.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 4000})
  void formerLeaderRejoinsAfterItsTermIsPurged(int paddingBytes) throws Exception {
    startClusterBehindProxies();
    commitEntries(1, 1);
    TestManager formerLeader = awaitLeader();
    Map<String, PartitionProxy> links = new TreeMap<>(proxies);
    links.keySet().removeIf(link -> !link.contains(formerLeader.name));
    for (PartitionProxy link : links.values()) {
      link.startPartition();
    }
    managers.remove(formerLeader.name);
    try {
      commitEntries(300, paddingBytes);
      Path logDirectory = getGroupDirectory(awaitLeader().name).resolve("current");
      waitUntil(
          "the first segment is purged",
          () ->
              Stream.of(logDirectory.toFile().list()).noneMatch(name -> name.startsWith("log_0-")));
    } finally {
      managers.put(formerLeader.name, formerLeader);
    }

    for (PartitionProxy link : links.values()) {
      link.limitRate(200_000);
      link.endPartition();
    }

    awaitReplication();
  }

  @Test
  void recoversFromPeersWhoseSnapshotsAreCorrupt() throws Exception {
    startCluster(3);
    commitEntries(300, 1);
    stopManager("manager-2");
    for (String name : managers.keySet()) {
      File snapshotDirectory = getGroupDirectory(name).resolve("sm").toFile();
      FilenameFilter isSnapshot = (_, file) -> file.matches("snapshot\\.\\d+_\\d+");
      waitUntil(name + " has a snapshot", () -> snapshotDirectory.list(isSnapshot).length > 0);
      Files.writeString(snapshotDirectory.listFiles(isSnapshot)[0].toPath(), "corrupt");
    }
    commitEntries(1, 1);

    startManager("manager-2");

    awaitReplication();
  }

  @Test
  void transfersLeadershipToAManagerThatReachesTheWorker() throws Exception {
    directory = TestClusters.createCluster(temporaryDirectory, 4);
    Member spare = directory.readCluster().members().getLast();
    directory.writeMember(
        new Member(
            spare.name(), NodeRole.WORKER, spare.zone(), 0, spare.host(), spare.port(), 0, 0));
    Credential workerCredential = directory.readCredential(spare.name());
    try (RoleHost worker =
        RoleHost.createNode(
            directory.readCluster(), workerCredential, directory.getDataDirectory(spare.name()))) {
      worker.start(new Worker(worker.getEnvironment(), directory.readCluster().getTopology()));
      for (Member manager : directory.readCluster().getMembers(NodeRole.MANAGER)) {
        startManager(manager.name());
      }
      TestManager leader = awaitLeader();

      workerCredential.addRevocations(
          List.of(directory.readCredential(leader.name).certificate().getSerialNumber()));

      waitUntil("the leader steps down", () -> !leader.isLeader());
      commitEntries(1, 1);
    }
  }

  @Test
  void raftThreadsHaveThePriorityOfTheProcess() throws Exception {
    startCluster(1);
    commitEntries(1, 1);

    List<String> raftNiceValues = new ArrayList<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        try {
          if (Files.readString(thread.resolve("comm")).startsWith("manager-0")) {
            raftNiceValues.add(readNiceValue(thread));
          }
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    assertThat(raftNiceValues).containsOnly(readNiceValue(Path.of("/proc/self")));
  }

  @Test
  void replicatesLargestEntryAndSurvivesTotalOutage() throws Exception {
    startCluster(3);
    commitEntries(1, ApiLimits.MAX_BODY_BYTES);

    stopManagers();
    FileUtils.deleteFully(directory.getDataDirectory("manager-1"));
    startAllManagers();

    commitEntries(1, 1);
  }

  @Test
  void commitsAfterEveryCertificateIsRotatedAndTheOldOnesAreRevoked() throws Exception {
    startCluster(3);
    commitEntries(1, 1);
    List<Credential> oldCredentials = new ArrayList<>();
    for (String name : managers.keySet()) {
      oldCredentials.add(directory.readCredential(name));
      directory.issueCredential(oldCredentials.getLast().identity());
    }
    for (Credential old : oldCredentials) {
      directory.revokeCertificate(old.certificate().getSerialNumber());
    }
    managers.values().forEach(TestManager::reloadCredential);
    commitEntries(1, 1);
  }

  @Test
  void sendsNoFurtherEntryToARevokedManager() throws Exception {
    startCluster(3);
    commitEntries(1, 1);
    TestManager leader = awaitLeader();
    String name = leader.name.equals("manager-0") ? "manager-1" : "manager-0";
    try (TestManager revoked = managers.remove(name)) {
      directory.revokeCertificate(directory.readCredential(name).certificate().getSerialNumber());
      managers.values().forEach(TestManager::reloadCredential);
      waitUntil(name + " is disconnected", () -> !leader.getActiveVoters().contains(name));

      commitEntries(3, 1);

      assertThat(revoked.appliedEntries).containsOnly(expectedEntries.getFirst());
    }
  }

  @Test
  void followerWhoseCertificateHasExpiredIsNoActiveVoter() throws Exception {
    startCluster(3);
    commitEntries(1, 1);
    TestManager leader = awaitLeader();
    String name = leader.name.equals("manager-0") ? "manager-1" : "manager-0";
    TestManager follower = managers.get(name);
    waitUntil(name + " is an active voter", () -> leader.getActiveVoters().contains(name));

    // A certificate that has expired before the reload is not adopted.
    Credential issued;
    do {
      issued =
          directory.issueCredential(
              directory.readCredential(name).identity(), Duration.ofSeconds(3));
      follower.reloadCredential();
    } while (!follower.getCertificate().equals(issued.certificate()));

    waitUntil(name + " is no active voter", () -> !leader.getActiveVoters().contains(name));
    directory.issueCredential(issued.identity());
    follower.reloadCredential();
    commitEntries(1, 1);
  }

  @Test
  void leaderLearnsOfABrokenLinkBetweenItsFollowers() throws Exception {
    startCluster(3);
    commitEntries(1, 1);
    TestManager leader = awaitLeader();
    List<TestManager> followers =
        managers.values().stream().filter(manager -> !manager.name.equals(leader.name)).toList();
    TestManager first = followers.getFirst();
    TestManager second = followers.getLast();
    waitUntil(
        "no link is broken",
        () ->
            leader.getBrokenLinks().equals(Map.of(first.name, List.of(), second.name, List.of())));

    first.refuseCertificate(second.getCertificate());

    waitUntil(
        "both followers report their link",
        () ->
            leader
                .getBrokenLinks()
                .equals(
                    Map.of(first.name, List.of(second.name), second.name, List.of(first.name))));
  }

  @Test
  void leaderLearnsOfAFilteredRaftPortBetweenItsFollowers() throws Exception {
    startClusterBehindProxies();
    commitEntries(1, 1);
    TestManager leader = awaitLeader();
    List<String> followers =
        managers.keySet().stream().filter(name -> !name.equals(leader.name)).toList();
    String first = followers.getFirst();
    String second = followers.getLast();
    waitUntil(
        "no link is broken",
        () -> leader.getBrokenLinks().equals(Map.of(first, List.of(), second, List.of())));

    proxies.get(first + " to " + second).startPartition();
    proxies.get(second + " to " + first).startPartition();

    waitUntil(
        "both followers report their Raft link",
        PARTITION_DURATION,
        () ->
            leader.getBrokenLinks().equals(Map.of(first, List.of(second), second, List.of(first))));

    proxies.get(first + " to " + second).endPartition();

    waitUntil(
        "only the second follower reports its Raft link",
        () -> leader.getBrokenLinks().equals(Map.of(first, List.of(), second, List.of(first))));
  }

  /** Only the leader and the faulty manager ever store the second batch of entries. */
  @ParameterizedTest
  @CsvSource({"EMPTY, 300", "OLD, 3", "CORRUPT, 3"})
  void keepsCommittedEntriesWhenLeaderDiesAfterPeerRecovers(DiskFault fault, int entryCount)
      throws Exception {
    startCluster(3);
    commitEntries(2, 1);
    String leader = awaitLeader().name;
    List<String> followers =
        managers.keySet().stream().filter(name -> !name.equals(leader)).toList();
    Path faultyDirectory = directory.getDataDirectory(followers.get(1)).resolve("raft");
    Map<Path, byte[]> oldFiles = readFiles(faultyDirectory);
    stopManager(followers.get(0));
    commitEntries(entryCount, 1000);
    stopManager(followers.get(1));

    injectFault(fault, faultyDirectory, oldFiles);
    startManager(followers.get(0));
    startManager(followers.get(1));
    awaitReplication();
    stopManager(leader);

    commitEntries(1, 1);
  }

  @Test
  void recoversFromEmptyDiskAndTotalOutageWhileOneOfFiveManagersStaysDown() throws Exception {
    startCluster(5);
    commitEntries(2, 1);
    stopManager(awaitLeader().name);
    String wiped = awaitLeader().name;
    stopManager(wiped);
    commitEntries(1, 1);
    List<String> survivors = List.copyOf(managers.keySet());

    FileUtils.deleteFully(directory.getDataDirectory(wiped));
    startManager(wiped);
    awaitReplication();
    stopManager(survivors.getFirst());
    commitEntries(1, 1);

    stopManagers();
    startManager(wiped);
    for (String name : survivors) {
      startManager(name);
    }
    commitEntries(1, 1);
  }

  private static void injectFault(DiskFault fault, Path root, Map<Path, byte[]> oldFiles)
      throws IOException {
    Map<Path, byte[]> files =
        switch (fault) {
          case EMPTY -> Map.of();
          case OLD -> oldFiles;
          case CORRUPT -> readFiles(root);
        };
    FileUtils.deleteFully(root);
    for (Map.Entry<Path, byte[]> file : files.entrySet()) {
      if (fault == DiskFault.CORRUPT && file.getKey().toString().contains("log_inprogress")) {
        file.getValue()[1000] ^= 1;
      }
      Files.createDirectories(file.getKey().getParent());
      Files.write(file.getKey(), file.getValue());
    }
  }

  private static Map<Path, byte[]> readFiles(Path root) throws IOException {
    Map<Path, byte[]> files = new HashMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        files.put(path, Files.readAllBytes(path));
      }
    }
    return files;
  }

  /** The nice value is the 17th field after the command name; see proc_pid_stat(5). */
  /** Returns the timer of each established connection with one of {@code ports}; see proc(5). */
  private static List<String> listTcpTimers(List<String> ports) {
    try {
      List<String> lines = new ArrayList<>(Files.readAllLines(Path.of("/proc/net/tcp")));
      if (Files.exists(Path.of("/proc/net/tcp6"))) {
        lines.addAll(Files.readAllLines(Path.of("/proc/net/tcp6")));
      }
      return lines.stream()
          .map(line -> line.strip().split(" +", -1))
          .filter(fields -> fields[3].equals("01"))
          .filter(
              fields ->
                  ports.stream()
                      .anyMatch(port -> fields[1].endsWith(port) || fields[2].endsWith(port)))
          .map(fields -> fields[5])
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String readNiceValue(Path thread) throws IOException {
    String status = Files.readString(thread.resolve("stat"));
    return status.substring(status.lastIndexOf(')')).split(" ", -1)[17];
  }

  private void startCluster(int managerCount) throws IOException {
    directory = TestClusters.createCluster(temporaryDirectory, managerCount);
    startAllManagers();
  }

  private void startClusterBehindProxies() throws IOException {
    directory = TestClusters.createCluster(temporaryDirectory, 3);
    List<Member> members = directory.readCluster().members();
    for (Member self : members) {
      List<Member> view = new ArrayList<>();
      for (Member peer : members) {
        view.add(peer.equals(self) ? self : routeThroughProxy(self, peer));
      }
      managers.put(
          self.name(), new TestManager(directory, new Cluster(view, List.of()), self.name()));
    }
  }

  private Path getGroupDirectory(String name) {
    return directory.getDataDirectory(name).resolve("raft/" + RatisSettings.GROUP_ID.getUuid());
  }

  private Member routeThroughProxy(Member self, Member peer) throws IOException {
    PartitionProxy proxy = new PartitionProxy(peer.host(), peer.raftPort());
    proxies.put(self.name() + " to " + peer.name(), proxy);
    return new Member(
        peer.name(),
        peer.role(),
        peer.zone(),
        peer.memoryBytes(),
        peer.host(),
        peer.port(),
        proxy.getPort(),
        peer.httpPort());
  }

  private void startAllManagers() throws IOException {
    for (Member member : directory.readCluster().members()) {
      startManager(member.name());
    }
  }

  private void startManager(String name) throws IOException {
    managers.put(name, new TestManager(directory, directory.readCluster(), name));
  }

  private void stopManager(String name) throws IOException {
    managers.remove(name).close();
  }

  private void commitEntries(int entryCount, int paddingBytes) throws InterruptedException {
    List<String> pendingEntries = new ArrayList<>();
    for (int index = 0; index < entryCount; index++) {
      expectedEntries.add(expectedEntries.size() + "x".repeat(paddingBytes));
      pendingEntries.add(expectedEntries.getLast());
    }
    // The log may lose an uncommitted proposal when the leader changes, but never a committed one.
    for (int attempt = 0; attempt < MAX_PROPOSAL_ATTEMPTS && !pendingEntries.isEmpty(); attempt++) {
      TestManager leader = awaitLeader();
      pendingEntries.removeAll(leader.appliedEntries);
      pendingEntries.forEach(leader::proposeEntry);
      waitUntil(
          "the leader applies the entries",
          () -> !leader.isLeader() || leader.appliedEntries.containsAll(pendingEntries));
      pendingEntries.removeAll(leader.appliedEntries);
    }
    awaitReplication();
  }

  private void awaitReplication() throws InterruptedException {
    for (TestManager manager : managers.values()) {
      waitUntil(
          manager.name + " has every entry",
          () -> manager.appliedEntries.containsAll(expectedEntries));
    }
    assertThat(managers.values().stream().map(manager -> manager.appliedEntries).distinct().count())
        .isOne();
  }

  private TestManager awaitLeader() throws InterruptedException {
    waitUntil(
        "a leader is elected", () -> managers.values().stream().anyMatch(TestManager::isLeader));
    return managers.values().stream().filter(TestManager::isLeader).findFirst().orElseThrow();
  }

  private void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    waitUntil(description, TIMEOUT, condition);
  }

  private void waitUntil(String description, Duration timeout, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      managers.values().forEach(TestManager::assertRunning);
      assertThat(System.nanoTime()).as(description).isLessThan(deadlineNs);
      Thread.sleep(20);
    }
  }
}
