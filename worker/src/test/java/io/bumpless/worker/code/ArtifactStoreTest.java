package io.bumpless.worker.code;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.protocol.ArtifactMessage.Reply;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.api.ArtifactContent;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ArtifactStoreTest {
  private static final byte[] JAR = "abc".getBytes(StandardCharsets.UTF_8);
  private static final String SHA256 =
      "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

  private final Simulation simulation = new Simulation(1);
  private final List<Outcome<Integer>> outcomes = new ArrayList<>();
  private @Nullable Function<Message, Reply> responder;
  private int requestCount;

  @BeforeEach
  void startRead() {
    simulation
        .addNode(
            "manager",
            environment ->
                createRole(
                    request -> {
                      requestCount += request instanceof ArtifactMessage.Locate ? 1 : 0;
                      if (responder != null) {
                        environment.transport().send("worker", responder.apply(request));
                      }
                    }))
        .start();
    simulation
        .addNode(
            "worker",
            environment -> {
              ArtifactStore store = new ArtifactStore(environment, List.of("manager"));
              store.readJar(SHA256, ArtifactContent::sizeBytes, outcomes::add);
              return createRole(message -> store.handleReply("manager", (Reply) message));
            })
        .start();
  }

  @Test
  void failsIfNoManagerHasTheJar() {
    responder = _ -> new ArtifactMessage.Missing(SHA256, true);

    simulation.runFor(Duration.ofMinutes(10));

    assertThat(outcomes)
        .containsExactly(new Outcome.Failure<>("the managers do not have the JAR " + SHA256));
    assertThat(requestCount).isLessThan(10);
  }

  @Test
  void failsIfTheContentHasAnotherHash() {
    serveContent(new byte[1]);

    simulation.runFor(Duration.ofMinutes(10));

    assertThat(outcomes).singleElement().asString().contains("has another SHA-256");
    assertThat(requestCount).isEqualTo(3);
  }

  @Test
  void succeedsAfterALongOutageOfTheManagers() {
    simulation.runFor(Duration.ofMinutes(10));
    assertThat(outcomes).isEmpty();
    assertThat(requestCount).isLessThan(400);

    serveContent(JAR);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Success.class);
  }

  private void serveContent(byte[] content) {
    responder =
        request ->
            request instanceof ArtifactMessage.Locate
                ? new ArtifactMessage.Location(SHA256, content.length)
                : new ArtifactMessage.Chunk(SHA256, 0, content);
  }

  private static Role createRole(Consumer<Message> handler) {
    return new Role() {
      @Override
      public void start() {}

      @Override
      public boolean finishTurn() {
        return false;
      }

      @Override
      public void handleMessage(String sender, Message message) {
        handler.accept(message);
      }
    };
  }
}
