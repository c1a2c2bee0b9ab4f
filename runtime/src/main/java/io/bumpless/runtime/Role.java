package io.bumpless.runtime;

import io.bumpless.protocol.Message;
import java.io.IOException;

/**
 * The logic of a gateway, worker, manager or client: a state machine that one event loop thread
 * owns. It reaches the outside only through its {@link Environment}, so it runs unchanged in the
 * simulator. An exception that escapes it stops the node.
 */
public interface Role {

  /** Runs once, before any message. It may block on storage. */
  void start() throws IOException;

  /** Handles a message from the authenticated peer {@code sender}, which is allowed to send it. */
  void handleMessage(String sender, Message message);

  /**
   * Runs after each burst of messages, timers and completions, before the loop flushes its
   * connections and waits. Roles send their batches here.
   *
   * @return true if work remains, so that the loop polls for events and calls this again at once
   */
  boolean finishTurn();

  /** Returns false until the role has run enough cycles for the JVM to compile their code. */
  default boolean isWarm() {
    return true;
  }

  /** Returns false while a pause of this process would delay cycles. Any thread may call it. */
  default boolean isPauseMasked() {
    return true;
  }
}
