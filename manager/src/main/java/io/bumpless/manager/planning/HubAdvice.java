package io.bumpless.manager.planning;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Warns of a component that exchanges frames with so many workers that their packets overload its
 * machines. Admission counts only its steps.
 */
final class HubAdvice {
  /**
   * A virtual machine with two cores kept up with 3,000, and was saturated by 21,600. See
   * journal/national-grid.md.
   */
  private static final long MAX_FRAMES_PER_SECOND = 15_000;

  private final Network network;
  private final int busyWorkerCount;
  private final Map<String, Integer> consumerCountsByName = new HashMap<>();

  HubAdvice(Network network, int busyWorkerCount) {
    this.network = network;
    this.busyWorkerCount = busyWorkerCount;
    for (ComponentSpec component : network.components()) {
      component
          .definition()
          .inputs()
          .forEach(name -> consumerCountsByName.merge(name, 1, Integer::sum));
    }
  }

  Optional<String> describeBusiestHub() {
    return network.components().stream()
        .max(Comparator.comparingLong(this::boundFramesPerSecond))
        .filter(hub -> boundFramesPerSecond(hub) > MAX_FRAMES_PER_SECOND)
        .map(
            hub ->
                "each worker of %s exchanges up to %d frames a second with its producers and consumers, which can make every cycle behind it late; split it into a tree of components with fewer inputs and consumers"
                    .formatted(hub.name(), boundFramesPerSecond(hub)));
  }

  /** With hedging, a replica exchanges one frame a tick with each worker of each neighbor. */
  private long boundFramesPerSecond(ComponentSpec component) {
    long sourceCount = countPeers(component, component.definition().inputs().size());
    long targetCount =
        countPeers(component, consumerCountsByName.getOrDefault(component.name(), 0));
    return (sourceCount + targetCount)
        * network.timing().rateHz()
        / component.definition().rate().periodTicks();
  }

  private long countPeers(ComponentSpec component, int neighborCount) {
    return Math.min(busyWorkerCount, (long) neighborCount * component.replicas());
  }
}
