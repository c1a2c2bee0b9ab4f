package io.bumpless.manager.operator;

import io.bumpless.model.Network;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeRequest;
import java.nio.charset.StandardCharsets;

/** Refuses requests that must not reach the log. Each check throws an {@link ApiException}. */
final class RequestChecks {
  /** Even percent-encoded, such an id fits the request line of the HTTP server. */
  private static final int MAX_ID_LENGTH = 10_000;

  private RequestChecks() {}

  /** Checks that a URL path can name {@code id}. */
  static void checkId(String id) {
    if (id.isEmpty()
        || id.length() > MAX_ID_LENGTH
        || !StandardCharsets.UTF_8.newEncoder().canEncode(id)) {
      throw new ApiException(
          ApiException.Code.INVALID,
          "an id must have 1 to " + MAX_ID_LENGTH + " valid Unicode characters");
    }
  }

  /** Edits are merged by name, which would hide a duplicate from validation. */
  static void checkUniqueNames(ChangeRequest request) {
    if (request.base() != null) {
      checkUniqueNames("base", request.base());
      checkUniqueNames("network", request.network());
    }
  }

  static void checkUniqueNames(String key, Network network) {
    network
        .findDuplicateName()
        .ifPresent(
            name -> {
              throw new ApiException(ApiException.Code.INVALID, key + ": duplicate name " + name);
            });
  }
}
