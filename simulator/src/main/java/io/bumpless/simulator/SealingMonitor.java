package io.bumpless.simulator;

import io.bumpless.model.Value;
import io.bumpless.protocol.GatewayPeerMessage;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.InputEntry;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the rules of sealing on every message. Breaking one changes a command only after a rare
 * combination of faults, which the history alone would take thousands of seeds to show.
 */
final class SealingMonitor implements SimulatedNetwork.Filter {
  /** The fsync is checked for the ticks that are a multiple of this, which bounds the cost. */
  private static final int SYNC_CHECK_INTERVAL_TICKS = 8;

  private record Round(long incarnation, int groupId, long tick, boolean hasLinks, long round) {}

  private record Input(String gateway, long tick, int payloadHash) {}

  private record DiskVersion(MemoryStorage disk, long syncCount) {}

  private final Simulation simulation;
  private final Map<Round, Integer> estimateHashes = new HashMap<>();

  /** Each gateway's disk when an input was first sent to it. */
  private final Map<Input, DiskVersion> disksAtInput = new HashMap<>();

  private final DiskVersion exempt = new DiskVersion(new MemoryStorage(), 0);
  private final InputEntry entry = new InputEntry();
  private final Value value = new Value();

  SealingMonitor(Simulation simulation) {
    this.simulation = simulation;
  }

  @Override
  public boolean acceptMessage(String sender, String receiver, Message message) {
    if (message instanceof SubstationRequest.Inputs inputs) {
      for (ByteBuffer batch = BatchBuffer.wrap(inputs.batch()); batch.hasRemaining(); ) {
        entry.readFrom(batch);
        addInput(receiver, entry.tick(), entry.payload(), getDiskVersion(receiver));
      }
    } else if (message instanceof GatewayPeerMessage.Batch batch) {
      for (GatewayPeerMessage.Addressed addressed : batch.messages()) {
        if (addressed.message() instanceof GroupMessage.Estimate estimate) {
          checkRound(sender, batch.incarnation(), addressed.groupId(), estimate);
          checkSync(sender, estimate.sealRecord());
          exemptInputs(receiver, estimate.sealRecord());
        } else if (addressed.message() instanceof GroupMessage.VoterState state) {
          state.estimates().forEach(estimate -> exemptInputs(receiver, estimate.sealRecord()));
        }
      }
    }
    return true;
  }

  private void checkRound(
      String sender, long incarnation, int groupId, GroupMessage.Estimate estimate) {
    SealRecord sealed = estimate.sealRecord();
    int hash =
        List.of(estimate.isVote(), sealed.getEndTick(), Arrays.hashCode(sealed.streamIds()))
            .hashCode();
    Round round =
        new Round(
            incarnation,
            groupId,
            sealed.tick(),
            sealed.part() == SealRecord.Part.LINKS,
            estimate.round());
    if (estimateHashes.computeIfAbsent(round, _ -> hash) != hash) {
      throw new AssertionError("P6: " + sender + " sent two estimates in " + round);
    }
  }

  private void checkSync(String sender, SealRecord sealed) {
    if (sealed.tick() % SYNC_CHECK_INTERVAL_TICKS == 0 && sealed.streamIds().length > 0) {
      sealed.readInput(sealed.streamIds()[0], value);
      Input input = new Input(sender, sealed.tick(), Arrays.hashCode(value.copyPayload()));
      if (getDiskVersion(sender).equals(disksAtInput.get(input))) {
        throw new AssertionError("P6: a gateway sent an estimate before an fsync: " + input);
      }
    }
  }

  /** The receiver may have logged these earlier, because they include delayed inputs. */
  private void exemptInputs(String receiver, SealRecord sealed) {
    for (int streamId : sealed.streamIds()) {
      sealed.readInput(streamId, value);
      addInput(receiver, sealed.tick(), value, exempt);
    }
  }

  private void addInput(String receiver, long tick, Value payload, DiskVersion disk) {
    if (tick % SYNC_CHECK_INTERVAL_TICKS == 0) {
      disksAtInput.putIfAbsent(
          new Input(receiver, tick, Arrays.hashCode(payload.copyPayload())), disk);
    }
  }

  private DiskVersion getDiskVersion(String gateway) {
    MemoryStorage disk = simulation.getNode(gateway).getStorage();
    return new DiskVersion(disk, disk.getSyncCount());
  }
}
