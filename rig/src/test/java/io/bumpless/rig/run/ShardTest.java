package io.bumpless.rig.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.SubstationSpec;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardTest {
  private static final List<SubstationSpec> SUBSTATIONS =
      List.of(
          new SubstationSpec("a", "sink", "north"),
          new SubstationSpec("b", "sink", "north"),
          new SubstationSpec("c", "sink", "south"),
          new SubstationSpec("d", "sink", null),
          new SubstationSpec("a", "sink", "south"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void assignsEachSubstationToOneShard(boolean isByGroup) {
    assertThat(
            IntStream.range(0, 3)
                .mapToObj(index -> new Shard(index, 3, isByGroup).selectNames(SUBSTATIONS))
                .flatMap(names -> names.stream()))
        .containsExactlyInAnyOrder("a", "b", "c", "d");
  }

  @Test
  void keepsTheFirstGroupOfEachSubstationTogether() {
    assertThat(new Shard(0, 2, true).selectNames(SUBSTATIONS)).contains("a", "b");
    assertThat(new Shard(1, 2, true).selectNames(SUBSTATIONS)).containsExactly("c");
  }
}
