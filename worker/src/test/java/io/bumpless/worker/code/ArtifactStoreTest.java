package io.bumpless.worker.code;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.WorkerCommand.ArtifactChunk;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ArtifactStoreTest {
  private static final byte[] JAR = "abc".getBytes(StandardCharsets.UTF_8);
  private static final String SHA256 =
      "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

  private final Simulation simulation = new Simulation(1);
  private final List<Outcome<byte[]>> outcomes = new ArrayList<>();
  private @Nullable ArtifactChunk answer;
  private int requestCount;

  @BeforeEach
  void startRead() {
    simulation
        .addNode(
            "manager",
            environment ->
                createRole(
                    _ -> {
                      requestCount++;
                      if (answer != null) {
                        environment.transport().send("worker", answer);
                      }
                    }))
        .start();
    simulation
        .addNode(
            "worker",
            environment -> {
              ArtifactStore store = new ArtifactStore(environment, List.of("manager"));
              store.read(SHA256, outcomes::add);
              return createRole(message -> store.handleChunk((ArtifactChunk) message));
            })
        .start();
  }

  @Test
  void failsIfNoManagerHasTheJar() {
    answer = new ArtifactChunk(SHA256, -1, 0, new byte[0]);

    simulation.runFor(Duration.ofMinutes(10));

    assertThat(outcomes)
        .containsExactly(new Outcome.Failure<>("the managers do not have the JAR " + SHA256));
    assertThat(requestCount).isLessThan(10);
  }

  @Test
  void failsIfTheContentHasAnotherHash() {
    answer = new ArtifactChunk(SHA256, 1, 0, new byte[1]);

    simulation.runFor(Duration.ofMinutes(10));

    assertThat(outcomes).singleElement().asString().contains("has another SHA-256");
    assertThat(requestCount).isEqualTo(3);
  }

  @Test
  void succeedsAfterALongOutageOfTheManagers() {
    simulation.runFor(Duration.ofMinutes(10));
    assertThat(outcomes).isEmpty();
    assertThat(requestCount).isLessThan(400);

    answer = new ArtifactChunk(SHA256, JAR.length, 0, JAR);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Success.class);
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
