package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.engine.loader.support.ComponentAbortedError;
import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.model.SemanticsVersion;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnchargedWorkTest {
  /** Matches the empty string against a regular expression. */
  public static final class EmptyTextMatcher implements Predicate<String> {
    @Override
    public boolean test(String regex) {
      return "".matches(regex);
    }
  }

  /** The matcher tries 2^22 alternatives, and each further group doubles that. */
  @Test
  @ExpectedToFail(
      value = "Bug 271: backtracking that reads no character is not charged",
      withExceptions = AssertionError.class)
  @SuppressWarnings("unchecked")
  void abortsBacktrackingThatReadsNoCharacter() throws ReflectiveOperationException {
    var matcher =
        (Predicate<String>)
            TestJars.createLoader(SemanticsVersion.CURRENT, EmptyTextMatcher.class)
                .loadClass(EmptyTextMatcher.class.getName())
                .getConstructor()
                .newInstance();
    String regex = "(?:a?|b?)".repeat(22) + "c?(?!)";

    assertThatThrownBy(() -> ExecutionBudget.callWithOwnBudget(1, () -> matcher.test(regex)))
        .isInstanceOf(ComponentAbortedError.class);
  }
}
