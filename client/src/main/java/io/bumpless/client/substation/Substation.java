package io.bumpless.client.substation;

import io.bumpless.protocol.SubstationRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One substation of a client: where its inputs go, and the guard of its actuators. */
final class Substation {

  /** The substation's membership of one input group. */
  record Route(Substation substation, SubstationRequest.Binding binding, Group group) {}

  /** An input group and the sessions with its gateways, which are fixed for the group's life. */
  record Group(int groupId, List<GatewaySession> sessions) {}

  final String name;

  /** Numbers the client's substations from 0. */
  final int index;

  final ActuatorGuard guard;

  /** Null while the running network has no such substation, as far as the client knows. */
  @Nullable Route route;

  /** The version of the locations that {@link #route} comes from. */
  long locationVersion;

  Substation(String name, int index, ActuatorGuard guard) {
    this.name = name;
    this.index = index;
    this.guard = guard;
  }
}
