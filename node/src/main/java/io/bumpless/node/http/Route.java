package io.bumpless.node.http;

import java.io.IOException;
import java.util.regex.Pattern;

/**
 * One operation of the API.
 *
 * @param path matches the raw path; its group, if any, is the path parameter
 */
record Route(String method, Pattern path, Permission permission, Handler handler) {

  /** Runs on the request's own thread, and may block. */
  @FunctionalInterface
  interface Handler {
    Response handleRequest(Request request) throws IOException;
  }

  /** Creates a route whose {@code template} has at most one parameter, such as {@code /{id}}. */
  static Route of(String method, String template, Permission permission, Handler handler) {
    String pattern = template.replace(".", "\\.").replaceAll("\\{\\w+}", "([^/]+)");
    return new Route(method, Pattern.compile(pattern), permission, handler);
  }
}
