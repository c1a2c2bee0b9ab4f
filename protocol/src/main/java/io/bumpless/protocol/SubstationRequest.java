package io.bumpless.protocol;

import java.util.List;

/** From a substation client to a gateway. */
public sealed interface SubstationRequest extends Message {
  /** Asks which gateways serve each substation. */
  record Locate(List<String> substations) implements SubstationRequest {}
}
