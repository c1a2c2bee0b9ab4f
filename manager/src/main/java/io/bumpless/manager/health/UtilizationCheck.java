package io.bumpless.manager.health;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.planning.Modes;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.Mode;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Caches whether workers are too busy to mask a fault. One thread at a time updates it, and any
 * thread may read it.
 */
public final class UtilizationCheck {
  private @Nullable Deployment checkedDeployment;

  private volatile Optional<String> warning = Optional.empty();

  Optional<String> getWarning() {
    return warning;
  }

  void updateWarning(Deployment deployment, Observation observation) {
    if (checkedDeployment == null || !deployment.hasSamePlacement(checkedDeployment)) {
      checkedDeployment = deployment;
      Mode mode = deployment.groups().isEmpty() ? null : Modes.createMode(deployment, observation);
      warning = Optional.ofNullable(mode).flatMap(Admission::findUtilizationWarning);
    }
  }
}
