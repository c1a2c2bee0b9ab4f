package io.bumpless.gateway.delivery.session;

/** A client's request that this gateway does not serve. The client is sent the message. */
final class RequestRejectedException extends Exception {
  private static final long serialVersionUID = 1;

  RequestRejectedException(String reason) {
    super(reason, null, false, false);
  }
}
