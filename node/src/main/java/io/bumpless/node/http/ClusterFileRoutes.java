package io.bumpless.node.http;

import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ClusterFiles;
import io.bumpless.protocol.api.Renewals;
import io.bumpless.protocol.http.ApiLimits;
import io.bumpless.runtime.cluster.ClusterFileStore;
import java.io.IOException;
import java.util.function.UnaryOperator;

/**
 * The routes by which a command exchanges what the authority signs with a manager, leader or not.
 */
final class ClusterFileRoutes {
  private ClusterFileRoutes() {}

  /** {@code relay} takes certificates, and returns the requests that remain. */
  static Route createRenewalRoute(UnaryOperator<Renewals> relay) {
    return Route.of(
        "POST",
        ApiLimits.VERSION_PATH + "/renewals",
        Permission.ADMINISTER,
        request -> Response.ofJson(relay.apply(request.readJson(Renewals.class))));
  }

  /** The authority's signature, and not the client's kind, authorizes an update. */
  static Route createRoute(ClusterFileStore store) {
    return Route.of(
        "POST",
        ApiLimits.VERSION_PATH + "/cluster-files",
        Permission.READ,
        request -> {
          ClusterFiles files = request.readJson(ClusterFiles.class);
          try {
            store.adoptFiles(files);
          } catch (IOException e) {
            throw new ApiException(ApiException.Code.CONFLICT, String.valueOf(e.getMessage()));
          }
          return Response.ofJson(store.getSnapshot().files());
        });
  }
}
