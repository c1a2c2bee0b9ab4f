package io.bumpless.model.validation;

import static io.bumpless.model.Networks.createComponent;
import static io.bumpless.model.Networks.createNetwork;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkValidatorTest {
  @Test
  void reportsEachLoopWithoutItsProducersAndConsumers() {
    List<String> errors =
        NetworkValidator.validate(
            createNetwork(
                createComponent("source", 5, 2, "sub"),
                createComponent("a", 5, 2, "source", "b"),
                createComponent("b", 5, 2, "a"),
                createComponent("between", 5, 2, "b"),
                createComponent("c", 5, 2, "between", "c"),
                createComponent("sink", 5, 2, "c")));

    assertThat(errors)
        .satisfiesExactlyInAnyOrder(
            error -> assertThat(error).contains("loop through a, b;"),
            error -> assertThat(error).contains("loop through c;"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", " a", "a ", "a\tb", "a\177b", "a\n"})
  void refusesAnInvalidName(String name) {
    assertThat(NetworkValidator.validate(createNetwork(createComponent(name, 5, 2, "sub"))))
        .anyMatch(error -> error.contains("no control character"));
  }

  @Test
  void acceptsInnerSpacesAndOtherScripts() {
    assertThat(NetworkValidator.validate(createNetwork(createComponent("süd 変", 5, 2, "sub"))))
        .isEmpty();
  }
}
