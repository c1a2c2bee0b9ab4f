package io.bumpless.node.raft;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import org.jspecify.annotations.Nullable;

/** Classifies Ratis's exceptions, which use {@link IOException} for invalid requests too. */
final class DiskErrors {
  private DiskErrors() {}

  /** Returns true if a failed system call of the JDK caused {@code failure}. */
  static boolean isDiskError(@Nullable Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      StackTraceElement[] frames = cause.getStackTrace();
      if (cause instanceof IOException
          && !(cause instanceof ClosedChannelException)
          && frames.length > 0
          && "java.base".equals(frames[0].getModuleName())) {
        return true;
      }
    }
    return false;
  }
}
