package io.bumpless.protocol.api;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.model.Since;
import io.bumpless.model.Timing;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkMerge;
import io.bumpless.protocol.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks to make {@code network} the running network or, with a {@code base}, to apply their
 * difference to whichever network runs.
 *
 * @param id chosen by the client; repeating a request returns the first submission's status
 * @param baseEpoch the change is refused if another epoch runs when it starts; null accepts any
 * @param hold stops the change before its commit
 * @param comment why the change is made, for the audit record
 * @param importedStates the id of the {@link StateImport} from which each named component starts
 * @param saveState keeps a restore point even if the change is too large to get one by default
 * @param base the network from which {@code network} was edited; entries that are equal in both may
 *     be omitted from both
 * @param allowsUnproven admits the change even if the analysis cannot prove its deadlines
 * @param autoRevertMs for how long after its activation a defect in a changed component reverts the
 *     change; 0 for no such period
 * @param sourceSha256 identifies what the client derived the request from. A repeated id with the
 *     same value counts as the same edits
 * @param deletableComponents the change is refused if it would delete state of any other component;
 *     COMPONENT/TABLE names one table only; null accepts any
 * @param allowsInputLoss lets the change replace a version that its workers cannot load, although
 *     the successor then lacks the inputs since the last checkpoint
 */
public record ChangeRequest(
    String id,
    Network network,
    @Nullable Long baseEpoch,
    boolean hold,
    String comment,
    SortedMap<String, Long> importedStates,
    boolean saveState,
    @Since(2) @Nullable Network base,
    @Since(2) boolean allowsUnproven,
    @Since(2) long autoRevertMs,
    @Since(3) @Nullable String sourceSha256,
    @Since(3) @Nullable List<String> deletableComponents,
    @Since(4) boolean allowsInputLoss) {
  public static final long MAX_AUTO_REVERT_MS = Duration.ofDays(7).toMillis();

  /** The first format version that encodes signals, and the rates of slow components. */
  private static final int NEWER_FIELDS_VERSION = 4;

  public ChangeRequest {
    importedStates = Objects.requireNonNullElse(importedStates, Collections.emptySortedMap());
    if (importedStates.containsValue(null)) {
      throw new IllegalArgumentException("imported_states has a null id");
    }
    if (deletableComponents != null && deletableComponents.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("deletable_components has a null name");
    }
    if (sourceSha256 != null && !sourceSha256.matches("[0-9a-f]{64}")) {
      throw new IllegalArgumentException("source_sha256 must be 64 lowercase hexadecimal digits");
    }
    if (autoRevertMs < 0 || autoRevertMs > MAX_AUTO_REVERT_MS) {
      throw new IllegalArgumentException(
          "auto_revert_ms=" + autoRevertMs + " is outside 0 to " + MAX_AUTO_REVERT_MS);
    }
  }

  /** Creates a request without a source hash. */
  public ChangeRequest(
      String id,
      Network network,
      @Nullable Long baseEpoch,
      boolean hold,
      String comment,
      SortedMap<String, Long> importedStates,
      boolean saveState,
      @Nullable Network base,
      boolean allowsUnproven,
      long autoRevertMs) {
    this(
        id,
        network,
        baseEpoch,
        hold,
        comment,
        importedStates,
        saveState,
        base,
        allowsUnproven,
        autoRevertMs,
        null,
        null,
        false);
  }

  /** Creates a request with the default handling of state. */
  public ChangeRequest(
      String id, Network network, @Nullable Long baseEpoch, boolean hold, String comment) {
    this(id, network, baseEpoch, hold, comment, Collections.emptySortedMap(), false);
  }

  /** Creates a request for a whole network, with the default admission and no automatic revert. */
  public ChangeRequest(
      String id,
      Network network,
      @Nullable Long baseEpoch,
      boolean hold,
      String comment,
      SortedMap<String, Long> importedStates,
      boolean saveState) {
    this(id, network, baseEpoch, hold, comment, importedStates, saveState, null, false, 0);
  }

  /** Returns the network that this request makes of {@code running}. */
  public Network applyTo(Network running) {
    return base == null
        ? network
        : NetworkMerge.applyEdits(NetworkDiff.compute(base, network), running);
  }

  public ChangeRequest withBase(@Nullable Network newBase) {
    return withNetworks(newBase, network);
  }

  public ChangeRequest withNetworks(@Nullable Network newBase, Network newNetwork) {
    return copyWith(
        copy -> {
          copy.base = newBase;
          copy.network = newNetwork;
        });
  }

  /**
   * Returns this request as the managers log it, whichever semantics the client has named. An edit
   * of the version itself, as in the difference that a preview returns, remains an edit.
   */
  public ChangeRequest withCurrentSemantics() {
    if (base == null) {
      return withNetworks(null, network.withCurrentSemantics());
    }
    Map<String, Integer> versionsByName = new HashMap<>();
    network
        .components()
        .forEach(spec -> versionsByName.put(spec.name(), spec.definition().semanticsVersion()));
    List<ComponentSpec> baseComponents = new ArrayList<>(base.withCurrentSemantics().components());
    for (int index = 0; index < baseComponents.size(); index++) {
      ComponentSpec spec = base.components().get(index);
      if (spec.definition().semanticsVersion() < versionsByName.getOrDefault(spec.name(), 0)) {
        baseComponents.set(index, spec);
      }
    }
    return withNetworks(base.withComponents(baseComponents), network.withCurrentSemantics());
  }

  public ChangeRequest withBaseEpoch(@Nullable Long newBaseEpoch) {
    return copyWith(copy -> copy.baseEpoch = newBaseEpoch);
  }

  public ChangeRequest withAutoRevertMs(long newAutoRevertMs) {
    return copyWith(copy -> copy.autoRevertMs = newAutoRevertMs);
  }

  public ChangeRequest withSourceSha256(String newSourceSha256) {
    return copyWith(copy -> copy.sourceSha256 = newSourceSha256);
  }

  public ChangeRequest withDeletableComponents(@Nullable List<String> names) {
    return copyWith(copy -> copy.deletableComponents = names);
  }

  public ChangeRequest withInputLoss(boolean isAllowed) {
    return copyWith(copy -> copy.allowsInputLoss = isAllowed);
  }

  /** Makes the present content the source, unless there is one. Call it before any rewriting. */
  public ChangeRequest withDefaultSource() {
    return sourceSha256 != null
        ? this
        : withSourceSha256(withoutUneditedEntries().computeContentSha256());
  }

  /**
   * Hashes the network, the imported states and the base, which alone names removed entries. It
   * omits the base epoch, which differs when {@code apply} is repeated after its change.
   */
  public String computeContentSha256() {
    ChangeRequest content =
        new ChangeRequest("", network, null, false, "", importedStates, false).withBase(base);
    // Fixed versions keep stored hashes valid. Version 1 has every hashed field but the base.
    boolean hasNewerFields = hasNewerFields(network) || (base != null && hasNewerFields(base));
    int version = hasNewerFields ? NEWER_FIELDS_VERSION : (base == null ? 1 : 2);
    return Sha256.computeHex(Codec.of(ChangeRequest.class, version).encode(content));
  }

  private static boolean hasNewerFields(Network hashed) {
    return !hashed.findHeldNames().isEmpty()
        || hashed.timing().recoveryTimeS() != Timing.DEFAULT_RECOVERY_TIME_S;
  }

  /** Returns an equivalent request without the entries that equal those of the base. */
  public ChangeRequest withoutUneditedEntries() {
    return base == null ? this : withEdits(NetworkDiff.compute(base, network));
  }

  /** Returns a request for only {@code edits}, with the same options. */
  public ChangeRequest withEdits(NetworkDiff edits) {
    return withNetworks(edits.createOldEntries(), edits.createNewEntries());
  }

  private ChangeRequest copyWith(Consumer<EditableFields> edit) {
    EditableFields copy = new EditableFields(this);
    edit.accept(copy);
    return new ChangeRequest(
        id,
        copy.network,
        copy.baseEpoch,
        hold,
        comment,
        importedStates,
        saveState,
        copy.base,
        allowsUnproven,
        copy.autoRevertMs,
        copy.sourceSha256,
        copy.deletableComponents,
        copy.allowsInputLoss);
  }

  private static final class EditableFields {
    Network network;
    @Nullable Long baseEpoch;
    @Nullable Network base;
    long autoRevertMs;
    @Nullable String sourceSha256;
    @Nullable List<String> deletableComponents;
    boolean allowsInputLoss;

    EditableFields(ChangeRequest request) {
      network = request.network;
      baseEpoch = request.baseEpoch;
      base = request.base;
      autoRevertMs = request.autoRevertMs;
      sourceSha256 = request.sourceSha256;
      deletableComponents = request.deletableComponents;
      allowsInputLoss = request.allowsInputLoss;
    }
  }
}
