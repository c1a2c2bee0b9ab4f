package io.bumpless.rig.run;

import static java.util.Objects.requireNonNull;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.client.substation.SubstationClient;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.client.substation.SubstationOptions;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.rig.cluster.ClusterAccess;
import io.bumpless.rig.history.CycleRecorder;
import io.bumpless.rig.scenario.Scenario;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The clients of all simulated substations: one for all, or one each. */
final class SubstationClients implements AutoCloseable {
  /** Covers the interval at which a client reports results. */
  private static final long REPORT_MARGIN_US = 250_000;

  /** With a thread for each client, the rig would spend the start of a tick on context switches. */
  private static final int CLIENTS_PER_EVENT_LOOP = 100;

  private final ClusterAccess access;
  private final SubstationOptions clientOptions;
  private final List<SubstationClient> clients = new ArrayList<>();
  private final Map<String, SubstationClient> clientsBySubstation = new HashMap<>();

  SubstationClients(ClusterAccess access, Timing timing) {
    this.access = access;
    this.clientOptions =
        new SubstationOptions(access.addresses().getTopology().getNames(NodeRole.GATEWAY), timing);
  }

  /** Connects for the substations of every network of {@code scenario}, also those added later. */
  void connectClients(Scenario scenario, RunOptions options, CycleRecorder recorder)
      throws IOException {
    SubstationListener listener =
        new SubstationListener() {
          @Override
          public void handleResult(CycleResult result) {
            recorder.recordResult(result);
          }
        };
    Set<String> substations = options.selectSubstations(scenario);
    for (String substation : substations) {
      if (clients.isEmpty() || options.connectionPerSubstation()) {
        clients.add(
            clients.size() % CLIENTS_PER_EVENT_LOOP == 0
                ? access.connectSubstations(clientOptions, listener)
                : access.connectSibling(clients.getLast(), listener));
      }
      clientsBySubstation.put(substation, clients.getLast());
    }
    groupByClient(substations, Function.identity()).forEach(SubstationClient::addSubstations);
  }

  /** Returns the time after the start of a tick by which its resolved cycles have been reported. */
  long getResultDelayUs() {
    return clientOptions.timing().deadlineUs()
        + clientOptions.comparisonWindowUs()
        + REPORT_MARGIN_US;
  }

  void awaitLocations(List<String> substations) throws IOException, InterruptedException {
    List<CompletableFuture<Void>> requests = new ArrayList<>();
    groupByClient(substations, Function.identity())
        .forEach((client, names) -> requests.add(client.waitUntilLocated(names)));
    try {
      CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
          .get(ScenarioRun.RESULT_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("locating the substations failed: " + e, e);
    }
  }

  void sendInputs(List<SensorInput> inputs) {
    groupByClient(inputs, SensorInput::substation).forEach(SubstationClient::sendInputs);
  }

  List<CompletableFuture<List<SubstationReply.AbsentLink>>> readAbsentLinks(
      long firstTick, long endTick) {
    return clients.stream().map(client -> client.readAbsentLinks(firstTick, endTick)).toList();
  }

  @Override
  public void close() {
    clients.forEach(SubstationClient::close);
  }

  private <T> Map<SubstationClient, List<T>> groupByClient(
      Collection<T> items, Function<T, String> getSubstation) {
    return items.stream()
        .collect(
            Collectors.groupingBy(
                item -> requireNonNull(clientsBySubstation.get(getSubstation.apply(item)))));
  }
}
