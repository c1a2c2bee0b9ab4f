package io.bumpless.manager;

import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.assignment.Assembler;
import io.bumpless.protocol.assignment.AssignmentEdits;
import io.bumpless.runtime.Environment;
import java.util.ArrayList;
import java.util.List;

/** Takes the updates of a fake node's assignment, at once and without a disk. */
final class FakeReceiver<T> {
  /** Those that it has applied. */
  final List<AssignmentMessage.Update> updates = new ArrayList<>();

  long version;

  private final Assembler<T> assembler;
  private long digest;

  FakeReceiver(Assembler<T> assembler) {
    this.assembler = assembler;
  }

  /** Returns false if {@code update} is outdated or does not fit. */
  boolean applyUpdate(Environment environment, String manager, AssignmentMessage.Update update) {
    if (update.version() <= version) {
      return false;
    }
    if (!update.isComplete() && update.baseDigest() != digest) {
      environment.transport().send(manager, new AssignmentMessage.MissingBase(update.attempt()));
      return false;
    }
    updates.add(update);
    version = update.version();
    digest = update.digest();
    assembler.applyEdits(AssignmentEdits.decode(update.edits()), update.isComplete());
    return true;
  }

  T buildAssignment() {
    return assembler.buildAssignment();
  }
}
