package io.bumpless.manager.state;

import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.Relocation;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The safeguards in force, and the audit record of administrators' actions. */
public final class AdministrationLog {
  private static final long SAFEGUARD_AUTO_REVERT_MS = Duration.ofMinutes(10).toMillis();
  static final int MAX_ACTION_COUNT = 10_000;
  private static final int MAX_RELOCATION_COUNT = 1_000;
  private static final int MAX_AUDITED_NAME_COUNT = 50;

  private final Set<Safeguard> safeguards = new TreeSet<>();
  private final Deque<Administration.Action> actions;
  private List<Relocation> relocations;

  AdministrationLog(Administration snapshot) {
    safeguards.addAll(snapshot.safeguards());
    actions = new ArrayDeque<>(snapshot.actions());
    relocations = snapshot.relocations();
  }

  public Administration createSnapshot() {
    return new Administration(List.copyOf(safeguards), List.copyOf(actions), relocations);
  }

  /** Returns the latest relocations, oldest first. */
  public List<Relocation> listRelocations() {
    return relocations;
  }

  void addRelocations(List<Relocation> added) {
    relocations =
        Stream.concat(relocations.stream(), added.stream())
            .skip(Math.max(0, relocations.size() + added.size() - MAX_RELOCATION_COUNT))
            .toList();
  }

  public boolean isEnabled(Safeguard safeguard) {
    return safeguards.contains(safeguard);
  }

  long getMinAutoRevertMs() {
    return isEnabled(Safeguard.AUTO_REVERT) ? SAFEGUARD_AUTO_REVERT_MS : 0;
  }

  /** A revert passes a freeze, because it is how an operator ends an incident. */
  public boolean isFrozenFor(Change change) {
    return safeguards.contains(Safeguard.FREEZE) && !change.isRevert();
  }

  /** Returns true if the commit of {@code change} by {@code user} needs no further approval. */
  public boolean isApprovedBy(Change change, String user) {
    return !safeguards.contains(Safeguard.SECOND_APPROVER)
        || change.isAutomaticRevert()
        || !(user.equals(Origin.MANAGER) || user.equals(change.submission().origin().user()));
  }

  public boolean hasAction(Origin origin, String description) {
    return actions.contains(
        new Administration.Action(origin.unixUs(), origin.user(), description, ""));
  }

  void setSafeguard(SafeguardRequest request, Origin origin) {
    Safeguard safeguard = request.safeguard();
    if (request.enabled() ? safeguards.add(safeguard) : safeguards.remove(safeguard)) {
      String verb = request.enabled() ? "enabled " : "disabled ";
      addAction(origin, verb + safeguard.name().toLowerCase(Locale.ROOT), request.comment());
    }
  }

  /** Records which state an applied change put in place of the running or initial one. */
  void addStateReplacement(Change change, Transition transition, long unixUs) {
    Change.Submission submission = change.submission();
    Origin origin = new Origin(submission.origin().user(), unixUs);
    String comment = "change " + change.getId();
    if (change.request() != null) {
      Map<Long, List<String>> namesByImport = new TreeMap<>();
      change
          .request()
          .importedStates()
          .forEach(
              (name, id) -> namesByImport.computeIfAbsent(id, _ -> new ArrayList<>()).add(name));
      namesByImport.forEach(
          (id, names) ->
              addAction(
                  origin, "started " + formatNames(names) + " from imported state " + id, comment));
    } else if (submission.stateMode() == Change.StateMode.RESTORE) {
      addAction(
          origin, "restored the state from before change " + submission.revertedId(), comment);
    } else if (change.getRevertRules().auditsEffects()) {
      List<String> names =
          transition.edits().stream()
              .filter(edit -> edit.isRemoval() && edit.profile().isStateful())
              .map(edit -> edit.spec().name())
              .toList();
      if (!names.isEmpty()) {
        addAction(origin, "deleted the state of " + formatNames(names), comment);
      }
    }
  }

  /** Lists component {@code names} for the audit record, or counts them if there are many. */
  public static String formatNames(Collection<String> names) {
    return names.size() > MAX_AUDITED_NAME_COUNT
        ? names.size() + " components"
        : String.join(", ", names);
  }

  void restoreSafeguards(RestoreRequest restore, Change change, long unixUs) {
    Origin origin = new Origin(change.submission().origin().user(), unixUs);
    for (Safeguard safeguard : restore.safeguards()) {
      setSafeguard(new SafeguardRequest(safeguard, true, "change " + change.getId()), origin);
    }
  }

  void prependActions(List<Administration.Action> older) {
    older.reversed().stream().limit(MAX_ACTION_COUNT - actions.size()).forEach(actions::addFirst);
  }

  void addAction(Origin origin, String description, String comment) {
    actions.add(new Administration.Action(origin.unixUs(), origin.user(), description, comment));
    if (actions.size() > MAX_ACTION_COUNT) {
      actions.remove();
    }
  }
}
