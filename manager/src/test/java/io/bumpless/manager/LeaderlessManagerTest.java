package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LeaderlessManagerTest implements Transport {
  @Test
  void namesAPeerWithAnotherProtocolVersion() {
    var topology =
        new Topology(
            List.of(
                new Topology.Node("self", NodeRole.MANAGER, "north", 0),
                new Topology.Node("old", NodeRole.MANAGER, "south", 0)),
            List.of());
    var environment = new Environment("self", null, null, this, null, new Random(1));
    var manager = new Manager(environment, topology, new FakeLog(), ManagerSettings.DEFAULT);

    assertThatThrownBy(() -> manager.createOperatorService(Runnable::run).getStatus().join())
        .hasMessageEndingWith(
            "self is not the leader; old runs another release: protocol version 2");
  }

  @Override
  public Optional<String> findVersionMismatch(String node) {
    return Optional.of("protocol version 2").filter(_ -> node.equals("old"));
  }

  @Override
  public void send(String peer, TrafficClass trafficClass, Message message) {
    throw new AssertionError("a manager without a leader sent " + message);
  }

  @Override
  public boolean isWritable(String peer, TrafficClass trafficClass) {
    return false;
  }
}
