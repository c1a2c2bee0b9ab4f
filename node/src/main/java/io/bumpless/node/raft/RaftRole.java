package io.bumpless.node.raft;

import io.bumpless.protocol.ManagerPeerMessage;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Role;
import java.io.IOException;

/** Gives a manager's {@link ManagerPeerMessage}s to its log, and all else to its role logic. */
public record RaftRole(Role manager, RatisLog log) implements Role {
  @Override
  public void start() throws IOException {
    manager.start();
  }

  @Override
  public void handleMessage(String sender, Message message) {
    if (message instanceof ManagerPeerMessage peerMessage) {
      log.handleMessage(sender, peerMessage);
    } else {
      log.recordMessage(sender);
      manager.handleMessage(sender, message);
    }
  }

  @Override
  public boolean finishTurn() {
    return manager.finishTurn();
  }
}
