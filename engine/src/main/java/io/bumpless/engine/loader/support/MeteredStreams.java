package io.bumpless.engine.loader.support;

import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Charges each element that passes a stage of a stream, whose loop is inside the JDK. It is public
 * only for the code that {@code JdkCallEmitter} inserts.
 *
 * <p>A filter, unlike {@code peek}, also keeps {@code toArray} from allocating a known size at
 * once. A stream that was created parallel becomes sequential.
 */
public final class MeteredStreams {
  private static final int ITERATIONS_PER_ELEMENT = 16;

  /** A boxed number, and its place in the collection that a terminal operation may create. */
  private static final int ELEMENT_BYTES = 24;

  private MeteredStreams() {}

  public static <T> Stream<T> wrap(Stream<T> stream) {
    return stream
        .sequential()
        .filter(
            element -> {
              CallMeter.chargeCopy(element);
              Meter.recordUnchargedAllocation(ELEMENT_BYTES);
              return chargeElement();
            });
  }

  public static IntStream wrap(IntStream stream) {
    return stream.sequential().filter(_ -> chargeElement());
  }

  public static LongStream wrap(LongStream stream) {
    return stream.sequential().filter(_ -> chargeElement());
  }

  public static DoubleStream wrap(DoubleStream stream) {
    return stream.sequential().filter(_ -> chargeElement());
  }

  private static boolean chargeElement() {
    Meter.getCurrent().chargeIterations(ITERATIONS_PER_ELEMENT);
    return true;
  }
}
