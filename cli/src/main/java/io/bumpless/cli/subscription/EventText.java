package io.bumpless.cli.subscription;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bumpless.cli.Text;
import io.bumpless.client.subscription.SubscriptionEvent;
import io.bumpless.components.PayloadFormatter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Formats the events of a subscription as single lines. */
final class EventText {
  private EventText() {}

  static String formatLine(SubscriptionEvent event) {
    return switch (event) {
      case SubscriptionEvent.Output output ->
          "%s %s tick %d: %s"
              .formatted(
                  formatTime(output),
                  output.component(),
                  output.tick(),
                  output.hasFailed()
                      ? "failed"
                      : describePayload(output)
                          .orElseGet(() -> Text.abbreviateHex(formatHex(output))));
      case SubscriptionEvent.Loss(String component, long firstTick, long endTick) ->
          "%s: lost the outputs of ticks %d to %d".formatted(component, firstTick, endTick - 1);
      case SubscriptionEvent.Interruption(String component, var cause) ->
          switch (cause) {
            case UNKNOWN_COMPONENT -> component + ": removed from the network; waiting";
            case UNAVAILABLE -> component + ": no gateway delivers its outputs; waiting";
          };
    };
  }

  static String formatJson(SubscriptionEvent event) {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("component", event.component());
    return (switch (event) {
          case SubscriptionEvent.Output output ->
              json.put("event", output.hasFailed() ? "failed" : "output")
                  .put("tick", output.tick())
                  .put("unix_us", output.unixUs())
                  .put("epoch", output.epoch())
                  .put("payload_type", output.payloadType())
                  .put("payload_hex", formatHex(output))
                  .put("description", describePayload(output).orElse(null));
          case SubscriptionEvent.Loss loss ->
              json.put("event", "loss")
                  .put("first_tick", loss.firstTick())
                  .put("end_tick", loss.endTick());
          case SubscriptionEvent.Interruption interruption ->
              json.put("event", "interruption").put("cause", Text.formatEnum(interruption.cause()));
        })
        .toString();
  }

  private static Optional<String> describePayload(SubscriptionEvent.Output output) {
    return PayloadFormatter.formatPayload(output.payloadType(), output.payload());
  }

  private static String formatHex(SubscriptionEvent.Output output) {
    return HexFormat.of().formatHex(output.payload());
  }

  private static String formatTime(SubscriptionEvent.Output output) {
    return String.format(
        Locale.ROOT,
        "%1$tFT%1$tT.%1$tLZ",
        Instant.ofEpochMilli(TimeUnit.MICROSECONDS.toMillis(output.unixUs()))
            .atZone(ZoneOffset.UTC));
  }
}
