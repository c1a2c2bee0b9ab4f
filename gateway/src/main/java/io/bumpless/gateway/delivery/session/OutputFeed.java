package io.bumpless.gateway.delivery.session;

import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.stream.Frame;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.Subscription;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Votes on the outputs of one component name, and passes them to its subscribers. */
final class OutputFeed {
  /** What a value costs besides its payload, each time that it is received or sent. */
  private static final int VALUE_OVERHEAD_BYTES = 256;

  private static final byte[] NO_PAYLOAD = {};

  /** The position of one subscriber. */
  private static final class Cursor {
    long everyUs;
    long leaseEndNs;

    /** The end of the last entry. */
    long nextTick;
  }

  /** The bytes that this feed has received and sent in the current second. */
  long usedBytes;

  private final String component;
  private final StreamHub hub;
  private final ObjLongConsumer<OutputFeed> budget;
  private final Map<Outbox, Cursor> cursors = new LinkedHashMap<>();
  private final Frame frame = new Frame();
  private final Value value = new Value();
  private GatewayCommand.@Nullable OutputLocation location;
  private @Nullable Subscription subscription;
  private Timing timing = Timing.NONE;
  private boolean isUnknown;

  /** The feed has read each tick in [{@code firstTick}, {@code endTick}). */
  private long firstTick;

  private long endTick;

  /** {@code budget} takes the cost of each value, and may suspend this feed. */
  OutputFeed(String component, StreamHub hub, ObjLongConsumer<OutputFeed> budget) {
    this.component = component;
    this.hub = hub;
    this.budget = budget;
  }

  /** Returns true if the leader has said that the network has no such component. */
  boolean isUnknown() {
    return isUnknown;
  }

  /** Also tells the subscriber of the absent outputs since its last entry. */
  void renewSubscriber(Outbox outbox, long everyMs) {
    Cursor cursor = cursors.get(outbox);
    if (cursor == null) {
      cursor = new Cursor();
      cursor.nextTick = endTick;
      cursors.put(outbox, cursor);
    }
    cursor.everyUs = TimeUnit.MILLISECONDS.toMicros(everyMs);
    cursor.leaseEndNs = outbox.leaseEndNs;
    if (cursor.nextTick < endTick) {
      outbox.addEntry(createEntry(cursor, endTick - 1, endTick, ValueKind.ABSENT, NO_PAYLOAD));
    }
  }

  /** Drops the subscribers whose lease has ended. Without any, it closes and returns false. */
  boolean retainSubscribers(long nowNs) {
    cursors.values().removeIf(cursor -> cursor.leaseEndNs < nowNs);
    if (cursors.isEmpty()) {
      suspend();
    }
    return !cursors.isEmpty();
  }

  void setLocation(GatewayCommand.OutputLocation newLocation, Timing newTiming) {
    boolean isSameStream =
        location != null && location.route().streamIds().equals(newLocation.route().streamIds());
    location = newLocation;
    timing = newTiming;
    isUnknown = false;
    if (!isSameStream) {
      suspend();
      openSubscription();
    } else if (subscription != null) {
      subscription.setRoute(newLocation.route(), StreamRoute.NO_PIPELINE);
    }
  }

  void markAsUnknown() {
    suspend();
    location = null;
    isUnknown = true;
  }

  /** Stops receiving until {@link #renewBudget}. */
  void suspend() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }

  void renewBudget() {
    usedBytes = 0;
    openSubscription();
  }

  private void openSubscription() {
    if (subscription == null && location != null) {
      subscription = hub.subscribe(location.route(), Subscription.Start.NEWEST, this::readFrames);
      subscription.excludeFromReports();
    }
  }

  private void readFrames() {
    Subscription source = subscription;
    if (source == null) {
      return;
    }
    long costBytes = 0;
    if (source.getFirstTick() > endTick) {
      firstTick = source.getFirstTick();
      endTick = firstTick;
    }
    while (source.readFrame(endTick, frame)) {
      endTick = frame.getEndTick();
      frame.readValue(0, value);
      int sentCount = value.kind() == ValueKind.ABSENT ? 0 : sendValue();
      costBytes += (1L + sentCount) * (VALUE_OVERHEAD_BYTES + value.length());
    }
    source.release(endTick);
    budget.accept(this, costBytes);
  }

  /** Returns the count of subscribers that ask for it. Of a range, only the last tick is sent. */
  private int sendValue() {
    long tick = endTick - 1;
    byte[] payload = null;
    int sentCount = 0;
    for (Map.Entry<Outbox, Cursor> subscriber : cursors.entrySet()) {
      Cursor cursor = subscriber.getValue();
      if (tick >= cursor.nextTick) {
        payload = payload == null ? value.copyPayload() : payload;
        long nextTick = findNextSampleTick(tick, cursor.everyUs);
        subscriber.getKey().addEntry(createEntry(cursor, tick, nextTick, value.kind(), payload));
        sentCount++;
      }
    }
    return sentCount;
  }

  /** Periods are aligned to Unix time, so that all gateways select the same outputs. */
  private long findNextSampleTick(long tick, long everyUs) {
    return everyUs == 0
        ? tick + 1
        : timing.getTickAt((timing.getStartUs(tick) / everyUs + 1) * everyUs - 1) + 1;
  }

  /** Returns the entry that moves {@code cursor} to {@code nextTick}, and moves it. */
  private SubstationReply.OutputEntry createEntry(
      Cursor cursor, long tick, long nextTick, ValueKind kind, byte[] payload) {
    long coveredTick = Math.max(cursor.nextTick, firstTick);
    cursor.nextTick = nextTick;
    return new SubstationReply.OutputEntry(
        component,
        coveredTick,
        nextTick,
        tick,
        timing.getStartUs(tick),
        frame.getEpoch(),
        kind,
        location == null ? "" : location.payloadType(),
        payload);
  }
}
