package io.bumpless.protocol.http;

/**
 * How far the leader is with a request that has the header {@link #ID_HEADER}.
 *
 * @param isWorking false while the leader waits for the client
 * @param transferredBytes of the request's and the response's body
 */
public record RequestProgress(boolean isWorking, long transferredBytes) {
  public static final String ID_HEADER = "Request-Id";
}
