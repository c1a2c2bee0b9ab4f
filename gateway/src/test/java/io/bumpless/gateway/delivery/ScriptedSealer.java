package io.bumpless.gateway.delivery;

import static java.util.Objects.requireNonNull;

import io.bumpless.gateway.delivery.log.InputHistory;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.SealRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stands in for consensus: one table of decided ticks that every gateway of a test shares. */
final class ScriptedSealer implements Sealer, InputHistory {

  /** The delayed link is absent at the multiples of this tick. */
  static final int ABSENT_LINK_INTERVAL = 7;

  final List<GroupRevision> revisions = new ArrayList<>();
  private final Map<String, byte[]> payloadsByCycle = new HashMap<>();
  long endTick;
  boolean isDurable = true;

  /** Takes the size limit of each page, and the action that completes its read. */
  BiConsumer<Integer, Runnable> pageReader = (_, completion) -> completion.run();

  @Override
  public void recordHeartbeat(int groupId, String substation) {}

  @Override
  public void submitInput(int groupId, String substation, long tick, Value payload) {
    if (tick >= endTick) {
      payloadsByCycle.putIfAbsent(substation + "@" + tick, payload.copyPayload());
    }
  }

  @Override
  public long getReleasedEndTick(int groupId) {
    return endTick;
  }

  @Override
  public SealedTick readTick(int groupId, long tick) {
    return new SealedTick() {
      @Override
      public @Nullable GroupRevision getRevision() {
        return findRevision(tick);
      }

      @Override
      public void readInput(int index, Value target) {
        String substation = requireNonNull(getRevision()).substations().get(index).name();
        byte[] payload = payloadsByCycle.get(substation + "@" + tick);
        if (payload == null) {
          target.setMarker(ValueKind.ABSENT);
        } else {
          target.wrap(ValueKind.PRESENT, payload, 0, payload.length);
        }
      }

      @Override
      public boolean isLinkPresent(int index) {
        return tick % ABSENT_LINK_INTERVAL != 0;
      }
    };
  }

  @Nullable GroupRevision findRevision(long tick) {
    return revisions.reversed().stream()
        .filter(each -> each.epoch().activationTick() <= tick)
        .findFirst()
        .orElse(null);
  }

  boolean hasInput(String substation, long tick) {
    return payloadsByCycle.containsKey(substation + "@" + tick);
  }

  @Override
  public InputHistory getInputHistory() {
    return this;
  }

  @Override
  public void readPage(
      List<ResultPeerMessage.FetchResults> ranges, int maxBytes, Consumer<Page> onRead) {
    pageReader.accept(maxBytes, () -> onRead.accept(new Page(Long.MAX_VALUE, Map.of())));
  }

  @Override
  public void runWhenDurable(Runnable action) {
    if (isDurable) {
      action.run();
    }
  }

  @Override
  public void storeRecords(Map<Integer, List<SealRecord>> recordsByGroupId, Runnable onDurable) {
    onDurable.run();
  }

  @Override
  public long getFirstTick() {
    return 0;
  }

  @Override
  public long getFirstTick(int groupId) {
    return 0;
  }

  @Override
  public long getEmptyEndTick(int groupId, long tick) {
    return tick;
  }

  @Override
  public void setBacklog(int groupId, long tickCount) {}

  @Override
  public void setOnTimeSubstations(int groupId, List<Integer> inputStreamIds) {}

  @Override
  public void setStalledSubstations(int groupId, List<Integer> inputStreamIds) {}
}
