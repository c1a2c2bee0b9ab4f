package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;

import io.bumpless.gateway.sealing.SealLogEntry;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.GatewayPeerMessage;
import io.bumpless.protocol.GroupMessage.Estimate;
import io.bumpless.protocol.GroupMessage.NextEstimate;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.runtime.storage.ChecksummedFrame;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks every estimate that a gateway sends: it is in the fsynced part of its seal log, it is its
 * only one of that round, and that round is not before one that it has sent. Breaking such a rule
 * changes a command only after a rare combination of faults, which the history alone would take
 * thousands of seeds to show.
 */
final class SealingMonitor implements SimulatedNetwork.Filter {
  private static final String FILE_PREFIX = "seal-";
  private static final Codec<SealLogEntry> ENTRY_CODEC = Codec.of(SealLogEntry.class);
  private static final Codec<SealRecord> RECORD_CODEC = Codec.of(SealRecord.class);

  /** The hash of a record that survived a power loss without an fsync. */
  private static final int UNKNOWN_HASH = 0;

  private record Instance(long incarnation, int groupId, long tick, boolean hasLinks) {}

  private record Round(Instance instance, long round) {}

  /** Rounds rise per receiver, because the last batch to one may be repeated. */
  private record Route(String receiver, Instance instance) {}

  private record Position(String gateway, int groupId, long tick, long position) {}

  private record Digest(
      String gateway, int groupId, long tick, long round, boolean isVote, int recordHash) {
    static Digest of(String gateway, int groupId, Estimate estimate) {
      int hash = Arrays.hashCode(RECORD_CODEC.encode(estimate.sealRecord()));
      return new Digest(
          gateway, groupId, estimate.getTick(), estimate.round(), estimate.isVote(), hash);
    }

    Digest withUnknownHash() {
      return new Digest(gateway, groupId, tick, round, isVote, UNKNOWN_HASH);
    }
  }

  private final Map<Round, Digest> sentDigests = new HashMap<>();
  private final Map<Route, Long> lastRounds = new HashMap<>();
  private final Set<Digest> durableDigests = new HashSet<>();
  private final Map<Position, Integer> recordHashes = new HashMap<>();

  private SealingMonitor() {}

  /** Checks the gateways that {@code simulation} starts from now on. */
  static void install(Simulation simulation) {
    SealingMonitor monitor = new SealingMonitor();
    var _ = simulation.getNetwork().addFilter(monitor);
    simulation.setSyncListeners(
        node -> (file, offset, content) -> monitor.addSyncedWrite(node, file, offset, content));
  }

  @Override
  public boolean acceptMessage(String sender, String receiver, Message message) {
    if (message instanceof GatewayPeerMessage.Batch batch) {
      for (GatewayPeerMessage.Addressed addressed : batch.messages()) {
        int groupId = addressed.groupId();
        if (addressed.message() instanceof Estimate estimate) {
          var instance =
              new Instance(
                  batch.incarnation(),
                  groupId,
                  estimate.getTick(),
                  estimate.sealRecord().part() == SealRecord.Part.LINKS);
          checkEstimate(receiver, instance, Digest.of(sender, groupId, estimate));
        } else if (addressed.message() instanceof NextEstimate next) {
          var instance =
              new Instance(
                  batch.incarnation(), groupId, next.tick(), next.part() == SealRecord.Part.LINKS);
          int hash =
              requireNonNull(sentDigests.get(new Round(instance, next.recordRound()))).recordHash();
          checkEstimate(
              receiver,
              instance,
              new Digest(sender, groupId, next.tick(), next.round(), next.isVote(), hash));
        }
      }
    }
    return true;
  }

  private void checkEstimate(String receiver, Instance instance, Digest digest) {
    if (!durableDigests.contains(digest) && !durableDigests.contains(digest.withUnknownHash())) {
      throw new AssertionError("P6: an estimate was sent before its fsync: " + digest);
    }
    if (!sentDigests
        .computeIfAbsent(new Round(instance, digest.round()), _ -> digest)
        .equals(digest)) {
      throw new AssertionError("P6: a second estimate was sent in one round: " + digest);
    }
    if (lastRounds.merge(new Route(receiver, instance), digest.round(), Math::max)
        != digest.round()) {
      throw new AssertionError("P6: an estimate was sent after a later one: " + digest);
    }
  }

  /** A write to the seal log starts at a frame. That at offset 0 is the segment's header. */
  private void addSyncedWrite(String gateway, String file, int writeOffset, ByteBuffer content) {
    if (!file.startsWith(FILE_PREFIX) || writeOffset == 0) {
      return;
    }
    long writePosition = (Long.parseLong(file.substring(FILE_PREFIX.length())) << 32) + writeOffset;
    int offset = 0;
    for (ByteBuffer payload;
        (payload = ChecksummedFrame.copyPayload(content, offset, Integer.MAX_VALUE)) != null;
        offset += ChecksummedFrame.HEADER_BYTES + payload.limit()) {
      addEntry(gateway, ENTRY_CODEC.decode(payload), writePosition + offset);
    }
  }

  private void addEntry(String gateway, SealLogEntry entry, long position) {
    if (entry instanceof SealLogEntry.Estimated(int groupId, Estimate estimate)) {
      Digest digest = Digest.of(gateway, groupId, estimate);
      durableDigests.add(digest);
      recordHashes.put(
          new Position(gateway, groupId, digest.tick(), position), digest.recordHash());
    } else if (entry instanceof SealLogEntry.Advanced next) {
      int hash =
          recordHashes.getOrDefault(
              new Position(gateway, next.groupId(), next.tick(), next.position()), UNKNOWN_HASH);
      durableDigests.add(
          new Digest(gateway, next.groupId(), next.tick(), next.round(), next.isVote(), hash));
    }
  }
}
