package io.bumpless.node.http;

import io.bumpless.runtime.security.Identity.Kind;

/** What a route requires of the client's certificate. */
enum Permission {
  READ,
  SUBMIT,
  /** Committing or cancelling a change. */
  DECIDE,
  SEND_SIGNAL,
  ADMINISTER;

  boolean isGrantedTo(Kind kind) {
    return switch (kind) {
      case ADMINISTRATOR -> true;
      case OPERATOR -> this == READ || this == SUBMIT || this == DECIDE;
      case DISPATCHER -> this == READ || this == SEND_SIGNAL;
      case APPROVER -> this == READ || this == DECIDE;
      case VIEWER -> this == READ;
      case MANAGER, GATEWAY, WORKER, SUBSTATION, CONCENTRATOR -> false;
    };
  }
}
