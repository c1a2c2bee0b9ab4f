package io.bumpless.protocol;

import io.bumpless.model.Since;

/** Carries the renewal of a node's certificate, which the managers only relay. */
@Since(4)
public sealed interface RenewalMessage extends Message {
  /** {@code text} has a new public key, and is signed with the node's current key. */
  record Request(String text) implements RenewalMessage {}

  /** {@code text} is the authority's certificate for that key, in PEM. */
  record Certificate(String text) implements RenewalMessage {}
}
