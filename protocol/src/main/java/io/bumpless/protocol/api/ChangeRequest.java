package io.bumpless.protocol.api;

import io.bumpless.model.Network;
import org.jspecify.annotations.Nullable;

/**
 * Asks to make {@code network} the running network.
 *
 * @param id chosen by the client; submitting an id again returns the first submission's status
 * @param baseEpoch the change is refused if another epoch runs when it starts; null accepts any
 * @param hold stops the change before its commit
 * @param comment why the change is made, for the audit record
 */
public record ChangeRequest(
    String id, Network network, @Nullable Long baseEpoch, boolean hold, String comment) {}
