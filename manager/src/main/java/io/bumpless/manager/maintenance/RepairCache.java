package io.bumpless.manager.maintenance;

import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.Repair;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's latest repair plan, so that a refused repair is analyzed again only when its
 * conditions change. One thread plans, and any thread may read the refusals.
 */
public final class RepairCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairCache.class);

  private Repair.@Nullable Request request;
  private volatile Repair.Result result = new Repair.Result(Map.of(), List.of());

  /** Says, for each region that stays degraded or undrained, why no placement is admitted. */
  public List<String> getRefusals() {
    return result.refusals();
  }

  /** Returns each component that gets other hosts or another planned finish, by name. */
  Map<String, Mode.Task> planMoves(Repair.Request newRequest) {
    if (!newRequest.equals(request)) {
      List<String> oldRefusals = result.refusals();
      result = Repair.planMoves(newRequest);
      request = newRequest;
      result.refusals().stream()
          .filter(refusal -> !oldRefusals.contains(refusal))
          .forEach(refusal -> LOGGER.warn("Repair is refused: {}", refusal));
    }
    return result.tasksByName();
  }
}
