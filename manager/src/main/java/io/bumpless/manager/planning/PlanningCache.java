package io.bumpless.manager.planning;

import io.bumpless.manager.state.Deployment;
import io.bumpless.model.Network;
import io.bumpless.model.analysis.AnalysisCache;
import io.bumpless.model.plan.NetworkGraph;
import org.jspecify.annotations.Nullable;

/**
 * What one plan leaves to the next, so that a change that keeps all edges builds no graph. No plan
 * depends on its content. Only the compute executor uses it.
 */
final class PlanningCache {
  final AnalysisCache analyses = new AnalysisCache();
  private RunningComponents running = RunningComponents.EMPTY;
  private @Nullable NetworkGraph graph;

  RunningComponents getRunningComponents(Deployment deployment) {
    running = running.withDeployment(deployment);
    return running;
  }

  NetworkGraph getGraph(Network network) {
    graph = graph == null ? new NetworkGraph(network) : graph.withNetwork(network);
    return graph;
  }
}
