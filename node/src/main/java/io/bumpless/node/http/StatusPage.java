package io.bumpless.node.http;

import static java.util.Objects.requireNonNull;

import java.io.InputStream;
import java.util.List;

/** The static files of the read-only status page, which polls the API. */
final class StatusPage {
  private StatusPage() {}

  static List<Route> createRoutes() {
    return List.of(
        createRoute("/", "index.html", "text/html"),
        createRoute("/status.css", "status.css", "text/css"),
        createRoute("/status.js", "status.js", "text/javascript"),
        createRoute("/dom.js", "dom.js", "text/javascript"),
        createRoute("/graph.js", "graph.js", "text/javascript"),
        createRoute("/latency.js", "latency.js", "text/javascript"));
  }

  private static Route createRoute(String path, String fileName, String contentType) {
    return Route.of(
        "GET",
        path,
        Permission.READ,
        _ -> {
          try (InputStream input = requireNonNull(StatusPage.class.getResourceAsStream(fileName))) {
            return new Response(200, contentType + "; charset=utf-8", input.readAllBytes());
          }
        });
  }
}
