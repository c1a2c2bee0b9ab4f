package io.bumpless.cli.history;

import io.bumpless.engine.Interpreter;
import io.bumpless.engine.StateCopies;
import io.bumpless.model.Network;
import io.bumpless.model.Value;
import io.bumpless.protocol.api.NetworkHistory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Runs a candidate network on the recorded inputs, as if it had been applied at one past tick. */
final class CandidateReplay implements AutoCloseable {

  private final Interpreter interpreter;
  private final Set<String> substations = new HashSet<>();

  private Set<String> heldNames = Set.of();

  CandidateReplay(ReplaySources sources) {
    interpreter = new Interpreter(sources::loadCode);
  }

  /**
   * Copies the state of {@code regions}, which together run {@code running}, and switches.
   *
   * @param candidateHeldNames those of the whole candidate
   */
  void activateCandidate(
      Network running,
      List<RegionReplay> regions,
      Network candidate,
      Set<String> candidateHeldNames) {
    heldNames = candidateHeldNames;
    interpreter.switchNetwork(running);
    for (RegionReplay region : regions) {
      for (NetworkHistory.ComponentVersion version : region.getRunningVersions().components()) {
        String name = version.definition().name();
        interpreter.replaceState(
            name, StateCopies.copyState(region.getInterpreter().getState(name)));
      }
    }
    interpreter.switchNetwork(candidate, heldNames);
    candidate.substations().forEach(substation -> substations.add(substation.name()));
  }

  /** A producer that is slow in only one of both networks has no recorded output for the other. */
  void runTick(RecordedTick recorded, Set<String> recordedHeldNames) {
    interpreter.runTick(
        recorded.tick(),
        recorded.inputs()::get,
        recorded::isLinkAbsent,
        producer ->
            heldNames.contains(producer) == recordedHeldNames.contains(producer)
                ? recorded.delayedInputs().get(producer)
                : null);
  }

  /** Returns the command at the last tick; absent if the candidate lacks {@code substation}. */
  Value getCommand(String substation) {
    return substations.contains(substation) ? interpreter.getCommand(substation) : new Value();
  }

  @Override
  public void close() {
    interpreter.close();
  }
}
