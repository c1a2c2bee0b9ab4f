package io.bumpless.cli.backup;

import io.bumpless.cli.Text;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.StateImport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;

/**
 * Everything in a backup but its JARs and state images.
 *
 * @param ticksByRegion the tick after which each region's state was taken
 * @param states the images in the order of their file
 * @param statesCrc32c the unsigned CRC-32C of that file
 * @param failedComponents those that a resolution had failed; earlier releases omit it
 */
record BackupManifest(
    int formatVersion,
    long epoch,
    SortedMap<String, Long> ticksByRegion,
    Network network,
    List<StateImport.Part> states,
    long statesCrc32c,
    List<Safeguard> safeguards,
    byte[] auditRecord,
    List<String> failedComponents) {
  static final int FORMAT_VERSION = 1;

  BackupManifest {
    failedComponents = Objects.requireNonNullElse(failedComponents, List.of());
  }

  /**
   * Returns {@code states} with distinct names. Earlier releases could copy a region twice, and
   * then its later images count.
   */
  List<StateImport.Part> listImportParts() {
    Set<String> names = new HashSet<>();
    List<StateImport.Part> parts = new ArrayList<>();
    for (StateImport.Part part : states.reversed()) {
      parts.add(
          names.add(part.component())
              ? part
              : new StateImport.Part(
                  "superseded " + parts.size() + " of " + part.component(), part.sizeBytes()));
    }
    return parts.reversed();
  }

  List<String> listComponentsWithoutState() {
    Set<String> names =
        states.stream().map(StateImport.Part::component).collect(Collectors.toSet());
    return network.components().stream()
        .map(ComponentSpec::name)
        .filter(name -> !names.contains(name))
        .toList();
  }

  Optional<String> describeFailures() {
    return failedComponents.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "warning: failed components, whose true state may be lost: %s. After a restore, every step fails until a change replaces, resets or removes the component"
                .formatted(Text.formatNames(failedComponents)));
  }

  long sumStateBytes() {
    return states.stream().mapToLong(StateImport.Part::sizeBytes).sum();
  }
}
