package io.bumpless.protocol.api;

import io.bumpless.model.Network;
import java.util.Collections;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks to make {@code network} the running network.
 *
 * @param id chosen by the client; repeating a request returns the first submission's status
 * @param baseEpoch the change is refused if another epoch runs when it starts; null accepts any
 * @param hold stops the change before its commit
 * @param comment why the change is made, for the audit record
 * @param importedStates the id of the {@link StateImport} from which each named component starts
 * @param saveState keeps a restore point even if the change is too large to get one by default
 */
public record ChangeRequest(
    String id,
    Network network,
    @Nullable Long baseEpoch,
    boolean hold,
    String comment,
    SortedMap<String, Long> importedStates,
    boolean saveState) {
  public ChangeRequest {
    importedStates = Objects.requireNonNullElse(importedStates, Collections.emptySortedMap());
    if (importedStates.containsValue(null)) {
      throw new IllegalArgumentException("imported_states has a null id");
    }
  }

  /** Creates a request with the default handling of state. */
  public ChangeRequest(
      String id, Network network, @Nullable Long baseEpoch, boolean hold, String comment) {
    this(id, network, baseEpoch, hold, comment, Collections.emptySortedMap(), false);
  }
}
