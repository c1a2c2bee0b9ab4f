package io.bumpless.engine.rehearsal;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.binding.BoundComponent;
import io.bumpless.engine.loader.ClassScope;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Steps a definition from its initial state, on its sample inputs, at fixed ticks. Nothing of that
 * depends on a worker's live state or progress, so the digests of two workers differ only if the
 * code depends on its process or machine.
 */
public final class DigestRun {

  private DigestRun() {}

  /** Returns a digest of the outputs and state writes up to the first failure, which counts too. */
  public static long computeDigest(
      Function<ClassScope, BoundComponent> componentFactory, int stepCount) {
    CRC32C digest = new CRC32C();
    try (Fork fork = new Fork(componentFactory, null)) {
      for (int tick = 0; tick < stepCount; tick++) {
        Fork.Outcome outcome =
            fork.step(tick, fork.getComponent().createSampleInputs(tick), () -> 0, true);
        if (outcome.failure() != null) {
          break;
        }
        digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, outcome.writeDigest()));
        digest.update(outcome.output().array());
      }
    } catch (ComponentException _) {
      // A version that takes over a state and has live inputs needs no initializer and no samples.
    }
    return digest.getValue();
  }
}
