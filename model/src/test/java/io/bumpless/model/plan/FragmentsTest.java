package io.bumpless.model.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.plan.Fragments.Fragment;
import io.bumpless.model.plan.Fragments.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FragmentsTest {

  @Test
  void mergesStepsWithEqualHostsAndPlannedFinishes() {
    List<Step> steps =
        List.of(
            new Step("relay", List.of("filter"), List.of("b", "a"), 9_000),
            new Step("filter", List.of("substation"), List.of("a", "b"), 9_000));

    assertThat(listNames(steps)).containsExactly(List.of("filter", "relay"));
  }

  @Test
  void ordersFragmentsByTheirPlannedFinishes() {
    assertThat(listNames(createFanOut(1_000, 3_000, 2_000)))
        .containsExactly(List.of("estimator"), List.of("remote"), List.of("local"));
  }

  @Test
  void postponesAStepThatIsPlannedBeforeItsInput() {
    assertThat(listNames(createFanOut(3_000, 1_000, 3_000)))
        .containsExactly(List.of("estimator", "local"), List.of("remote"));
  }

  @Test
  void rejectsALoop() {
    List<Step> steps = List.of(new Step("relay", List.of("relay"), List.of("a"), 5));

    assertThatThrownBy(() -> Fragments.partition(steps)).hasMessageContaining("loop");
  }

  @Test
  void ordersRandomGraphsTopologicallyForAnyInputOrder() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<Step> steps = createRandomSteps(random);
      List<Fragment> fragments = Fragments.partition(steps);

      Map<String, Fragment> fragmentsByStep = new HashMap<>();
      for (Fragment fragment : fragments) {
        for (Step step : fragment.steps()) {
          assertThat(step.hosts()).isEqualTo(fragment.steps().getFirst().hosts());
          assertThat(step.inputs())
              .filteredOn(input -> !input.equals("substation"))
              .map(fragmentsByStep::get)
              .allMatch(
                  source -> source.equals(fragment) || source.priority() > fragment.priority());
          assertThat(fragmentsByStep.put(step.name(), fragment)).isNull();
        }
      }
      assertThat(fragmentsByStep).hasSameSizeAs(steps);
      Collections.shuffle(steps, random);
      assertThat(Fragments.partition(steps)).isEqualTo(fragments);
    }
  }

  private static List<Step> createRandomSteps(Random random) {
    List<Step> steps = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      List<String> inputs =
          index < 5
              ? List.of("substation")
              : random.ints(random.nextInt(1, 4), 0, index).mapToObj(id -> "step-" + id).toList();
      List<String> hosts = List.of("worker-" + random.nextInt(3));
      steps.add(new Step("step-" + index, inputs, hosts, 1L << random.nextInt(12)));
    }
    return steps;
  }

  private static List<Step> createFanOut(
      long estimatorFinishUs, long localFinishUs, long remoteFinishUs) {
    return List.of(
        new Step("estimator", List.of("substation"), List.of("a"), estimatorFinishUs),
        new Step("local", List.of("estimator"), List.of("a"), localFinishUs),
        new Step("remote", List.of("estimator"), List.of("b"), remoteFinishUs));
  }

  private static List<List<String>> listNames(List<Step> steps) {
    return Fragments.partition(steps).stream()
        .map(fragment -> fragment.steps().stream().map(Step::name).toList())
        .toList();
  }
}
