package io.bumpless.worker;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.stream.RouteIndex;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An assignment with the index of its routes. Both are built off the event loop. */
record DecodedAssignment(WorkerAssignment assignment, RouteIndex routes) {
  private static final Codec<WorkerAssignment> CODEC = Codec.of(WorkerAssignment.class);

  static DecodedAssignment decode(byte[] bytes) {
    WorkerAssignment assignment = CODEC.decode(bytes);
    return new DecodedAssignment(assignment, new RouteIndex(assignment.routes()));
  }

  Set<String> collectArtifactSha256s() {
    return assignment.regions().stream()
        .flatMap(region -> region.components().stream())
        .flatMap(plan -> plan.revisions().stream())
        .flatMap(revision -> Stream.ofNullable(revision.definition()))
        .flatMap(definition -> Stream.ofNullable(definition.artifactSha256()))
        .collect(Collectors.toSet());
  }
}
