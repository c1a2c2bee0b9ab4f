package io.bumpless.manager.planning;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Consumers hold a value by the name of their input. So a change must not give that name another
 * meaning while they keep reading it.
 */
final class SignalRedefinitions {
  private SignalRedefinitions() {}

  /**
   * Returns the reasons to refuse {@code diff}, which turns {@code running} into {@code network}.
   */
  static List<String> findErrors(Network running, Network network, NetworkDiff diff) {
    Set<String> editedComponents = diff.withoutSignalEdits().collectNames();
    List<String> errors = new ArrayList<>();
    for (NetworkDiff.SignalEdit edit : diff.signals()) {
      if (edit.changesPayloadLayout() || editedComponents.contains(edit.name())) {
        Set<String> oldConsumers =
            streamConsumers(running, edit.name()).collect(Collectors.toSet());
        streamConsumers(network, edit.name())
            .filter(oldConsumers::contains)
            .findFirst()
            .map(consumer -> describeError(edit, consumer))
            .ifPresent(errors::add);
      }
    }
    return errors;
  }

  private static String describeError(NetworkDiff.SignalEdit edit, String consumer) {
    return "signal %s: %s would keep its held value, although %s; use another name"
        .formatted(
            edit.name(),
            consumer,
            edit.changesPayloadLayout()
                ? "the type or length changes"
                : "the name passes between a component and a signal");
  }

  private static Stream<String> streamConsumers(Network network, String name) {
    return network.components().stream()
        .filter(spec -> spec.definition().delayedInputs().contains(name))
        .map(ComponentSpec::name);
  }
}
