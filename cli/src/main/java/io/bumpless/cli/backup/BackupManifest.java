package io.bumpless.cli.backup;

import static java.util.Objects.requireNonNullElse;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.manager.migration.FormatTwoStateLosses;
import io.bumpless.manager.state.AuditRecord;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.StateImport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Everything in a backup but its JARs and snapshots.
 *
 * @param ticksByRegion the tick after which each region's state was taken
 * @param states the snapshots in the order of their file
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
    @Nullable List<String> failedComponents) {
  static final int FORMAT_VERSION = 1;

  /**
   * Returns {@code states} with distinct names. Earlier releases could copy a region twice, and
   * then its later snapshots count.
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

  /**
   * Returns the components that stay failed after a restore.
   *
   * @param stillFailedNames the operator's answer for a backup that does not tell, or null
   * @throws CommandException if that answer is needed, or names another component
   */
  List<String> listFailedComponents(@Nullable List<String> stillFailedNames) throws IOException {
    List<String> uncertainNames =
        failedComponents == null ? listLoggedFailures(AuditRecord.Failure.POSSIBLE) : List.of();
    if (stillFailedNames == null && !uncertainNames.isEmpty()) {
      throw new CommandException(
          ExitCode.FAILURE,
          "this backup of an earlier release does not tell whether these components were still failed: %s. One whose state was lost would run from its initial state. Name those that no later change had replaced with --still-failed=NAME,..., or none with --still-failed=. Nothing was restored"
              .formatted(String.join(", ", uncertainNames)));
    }
    List<String> names =
        new ArrayList<>(
            failedComponents == null
                ? listLoggedFailures(AuditRecord.Failure.CERTAIN)
                : failedComponents);
    for (String name : requireNonNullElse(stillFailedNames, List.<String>of())) {
      if (uncertainNames.contains(name)) {
        names.add(name);
      } else if (!name.isEmpty() && !names.contains(name)) {
        throw new CommandException(
            ExitCode.FAILURE,
            "--still-failed names " + name + ", of which the backup has no failure");
      }
    }
    return names;
  }

  static Optional<String> describeFailures(List<String> failedNames) {
    return failedNames.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "warning: failed components, whose true state may be lost: %s. After a restore, every step fails until a change replaces, resets or removes the component"
                .formatted(Text.formatNames(failedNames)));
  }

  private List<String> listLoggedFailures(AuditRecord.Failure failure) throws IOException {
    AuditRecord record = VersionedCodec.AUDIT_RECORD.decode(auditRecord);
    return network.components().stream()
        .map(ComponentSpec::name)
        .filter(name -> FormatTwoStateLosses.findFailure(name, record) == failure)
        .toList();
  }

  long sumStateBytes() {
    return states.stream().mapToLong(StateImport.Part::sizeBytes).sum();
  }
}
