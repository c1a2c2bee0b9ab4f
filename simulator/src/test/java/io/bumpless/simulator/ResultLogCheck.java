package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares what the client has received with the result log of every gateway. */
final class ResultLogCheck implements Role {
  private final List<byte[]> records = new ArrayList<>();
  private final Testbed testbed;
  private final SimulatedNode node;
  private @Nullable Transport transport;

  ResultLogCheck(Testbed testbed) {
    this.testbed = testbed;
    node =
        testbed.simulation.addNode(
            "result-reader",
            environment -> {
              transport = environment.transport();
              return this;
            });
    node.start();
  }

  /** Checks that all gateways have equal records of each cycle, with the received command. */
  void checkResults(List<CycleResult> results) {
    assertThat(results).isNotEmpty();
    for (CycleResult result : results) {
      List<byte[]> logged = readRecords(result);
      assertThat(logged)
          .as("the records of %s", result)
          .hasSameSizeAs(testbed.getNames(NodeRole.GATEWAY))
          .containsOnly(logged.getFirst());
      if (result.command() != null) {
        assertThat(logged.getFirst())
            .as("the record of %s", result)
            .endsWith(result.command().payload());
      }
    }
  }

  /** Returns the record of each gateway that has one. */
  List<byte[]> readRecords(CycleResult result) {
    List<String> gateways = testbed.getNames(NodeRole.GATEWAY);
    var request = new SubstationRequest.Explain(result.substation(), result.tick());
    records.clear();
    node.execute(
        () ->
            gateways.forEach(
                gateway ->
                    requireNonNull(transport).send(gateway, Transport.TrafficClass.BULK, request)));
    // This interval also keeps the requests within the rate limit.
    testbed.simulation.runFor(Duration.ofMillis(50));
    return List.copyOf(records);
  }

  @Override
  public void start() {}

  @Override
  public void handleMessage(String sender, Message message) {
    Optional.ofNullable(((SubstationReply.Explanation) message).cycle())
        .ifPresent(cycle -> records.add(cycle.record()));
  }

  @Override
  public boolean finishTurn() {
    return false;
  }
}
