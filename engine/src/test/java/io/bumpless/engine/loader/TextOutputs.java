package io.bumpless.engine.loader;

import io.bumpless.sdk.Step;
import java.nio.charset.StandardCharsets;

/** Component code for the test types, whose outputs {@link TestJars#runTextStep} reads. */
final class TextOutputs {
  private TextOutputs() {}

  static void writeText(Step step, Object value) {
    byte[] text = value.toString().getBytes(StandardCharsets.UTF_8);
    step.getOutput().allocate(text.length).setBytes(0, text, 0, text.length);
  }
}
