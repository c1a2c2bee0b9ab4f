package io.bumpless.gateway.delivery.session;

import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.SubstationRequest.Binding;
import io.bumpless.protocol.substation.AttachPart;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Collects the parts of each client's newest attach. Its session is unchanged until the last. */
final class PartialAttaches {
  private static final class Parts {
    final long sessionId;
    final long generation;
    final SortedMap<Integer, List<Binding>> bindingsByIndex = new TreeMap<>();
    int idleSeconds;

    Parts(long sessionId, long generation) {
      this.sessionId = sessionId;
      this.generation = generation;
    }

    int countBindings() {
      return bindingsByIndex.values().stream().mapToInt(List::size).sum();
    }
  }

  private final Map<String, Parts> partsByClient = new HashMap<>();

  /** Returns the whole request if {@code request} was its last missing part. */
  Optional<SubstationRequest.Attach> addPart(String client, SubstationRequest.Attach request)
      throws RequestRejectedException {
    AttachPart part = AttachPart.decodeGeneration(request.generation());
    if (part.generation() <= 0 || part.index() >= part.count()) {
      throw new RequestRejectedException(
          "generation=" + request.generation() + " is neither positive nor that of a part");
    }
    Parts parts = partsByClient.get(client);
    if (parts == null
        || parts.sessionId != request.sessionId()
        || parts.generation < part.generation()) {
      parts = new Parts(request.sessionId(), part.generation());
      partsByClient.put(client, parts);
    } else if (parts.generation > part.generation()) {
      return Optional.empty();
    }
    parts.idleSeconds = 0;
    parts.bindingsByIndex.put(part.index(), request.bindings());
    if (parts.countBindings() > SubstationRequest.MAX_SUBSTATION_COUNT) {
      partsByClient.remove(client);
      throw new RequestRejectedException(
          "the parts exceed the limit of " + SubstationRequest.MAX_SUBSTATION_COUNT + " bindings");
    }
    if (parts.bindingsByIndex.size() < part.count()) {
      return Optional.empty();
    }
    partsByClient.remove(client);
    List<Binding> bindings = parts.bindingsByIndex.values().stream().flatMap(List::stream).toList();
    return Optional.of(new SubstationRequest.Attach(parts.sessionId, parts.generation, bindings));
  }

  int countBindings(String client) {
    Parts parts = partsByClient.get(client);
    return parts == null ? 0 : parts.countBindings();
  }

  /** Call it once a second. */
  void dropIdleParts(int maxIdleSeconds) {
    partsByClient.values().removeIf(parts -> ++parts.idleSeconds > maxIdleSeconds);
  }
}
