package io.bumpless.rig.run;

import io.bumpless.protocol.SubstationReply.AbsentLink;
import io.bumpless.rig.history.AbsentLinkRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the absent delayed inputs of a run from the result log, range by range. A gateway with a
 * small disk deletes results before a long run ends.
 */
final class AbsentLinkCollector {
  /** Starts to read the ticks from {@code firstTick} until before {@code endTick}. */
  interface Reader {
    List<CompletableFuture<List<AbsentLink>>> readAbsentLinks(long firstTick, long endTick);
  }

  private record Request(long firstTick, long endTick, CompletableFuture<List<AbsentLink>> links) {
    boolean isAnswered() {
      return links.isDone() && !links.isCompletedExceptionally();
    }
  }

  private final Reader reader;
  private final List<Request> requests = new ArrayList<>();
  private long nextTick;

  AbsentLinkCollector(Reader reader, long firstTick) {
    this.reader = reader;
    this.nextTick = firstTick;
  }

  /** Starts to read the ticks before {@code endTick} that no earlier call covered. */
  synchronized void requestTicksBefore(long endTick) {
    if (nextTick < endTick) {
      for (var links : reader.readAbsentLinks(nextTick, endTick)) {
        requests.add(new Request(nextTick, endTick, links));
      }
      nextTick = endTick;
    }
  }

  /** Describes the first requested range that has not been read, if there is one. */
  synchronized Optional<String> describeMissingRange() {
    return requests.stream()
        .filter(request -> !request.isAnswered())
        .findFirst()
        .map(
            request ->
                ("no gateway returned the absent delayed inputs from firstTick=%d to endTick=%d,"
                        + " so a later command may be reported as wrong although it is correct")
                    .formatted(request.firstTick, request.endTick));
  }

  synchronized List<AbsentLinkRow> getRows() {
    return AbsentLinkRow.mergeRows(
        requests.stream()
            .filter(Request::isAnswered)
            .flatMap(request -> request.links.join().stream())
            .map(link -> new AbsentLinkRow(link.tick(), link.producer(), link.consumer())));
  }
}
