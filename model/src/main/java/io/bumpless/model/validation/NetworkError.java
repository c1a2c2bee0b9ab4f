package io.bumpless.model.validation;

import io.bumpless.model.Network;

/**
 * One reason why a network is invalid.
 *
 * @param index the entry's index in its section
 * @param key the key of the network file that holds the invalid value
 */
public record NetworkError(Section section, int index, String key, String cause) {

  /** The part of the network that has the error. */
  public enum Section {
    NETWORK,
    SUBSTATIONS,
    COMPONENTS,
    SIGNALS
  }

  /** Returns the entry and the cause, for an operator. */
  public String describe(Network network) {
    String entry =
        switch (section) {
          case NETWORK -> "";
          case SUBSTATIONS -> "substations[" + network.substations().get(index).name() + "].";
          case COMPONENTS -> "components[" + network.components().get(index).name() + "].";
          case SIGNALS -> "signals[" + network.signals().get(index).name() + "].";
        };
    return entry + key + ": " + cause;
  }
}
