package io.bumpless.stream;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.runtime.Role;

/** A role that passes all messages and turns to its {@link StreamHub}. */
interface HubRole extends Role {
  StreamHub hub();

  @Override
  default void start() {
    hub().start();
  }

  @Override
  default void handleMessage(String sender, Message message) {
    hub().handleMessage(sender, (StreamMessage) message);
  }

  @Override
  default boolean finishTurn() {
    return hub().flush();
  }
}
