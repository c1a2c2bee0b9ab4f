package io.bumpless.manager.operator;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.artifact.ArtifactServer;
import io.bumpless.manager.state.Artifacts;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.model.validation.NetworkLimits;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ApiException.Code;
import io.bumpless.protocol.api.ArtifactContent;
import io.bumpless.protocol.api.ArtifactUpload;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.artifact.ArtifactFiles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Uploads and downloads JARs for operators. */
final class ArtifactRequests {
  /** An upload leaves this much of the disk to the log. */
  private static final long RESERVED_DISK_BYTES = 64 << 20;

  private final LeaderRequests requests;

  ArtifactRequests(LeaderRequests requests) {
    this.requests = requests;
  }

  CompletableFuture<ArtifactUpload> startUpload(String sha256) {
    if (!sha256.matches("[0-9a-f]{64}")) {
      throw new ApiException(
          Code.INVALID, "sha256 is \"" + sha256 + "\"; expected 64 lowercase hexadecimal digits");
    }
    return requests.runQuery(context -> new Upload(context, sha256));
  }

  CompletableFuture<?> retainArtifact(String sha256) {
    return requests.runRequest(
        context -> {
          int sizeBytes =
              context
                  .artifacts()
                  .getServer()
                  .findSizeBytes(sha256)
                  .orElseThrow(() -> createNotFoundException(sha256));
          Artifacts catalog = context.getState().getArtifacts();
          List<String> used = context.getState().collectUsedSha256s();
          if (!catalog.isComplete(sha256)
              && catalog.countBytes(used) + sizeBytes > Artifacts.MAX_TOTAL_BYTES) {
            throw new ApiException(
                Code.TOO_LARGE,
                "the JARs of running, unfinished and revertible changes would exceed "
                    + Artifacts.MAX_TOTAL_BYTES
                    + " bytes");
          }
          // Listing a known JAR again keeps it from being deleted before its change is submitted.
          return context
              .artifacts()
              .replicateFile(sha256)
              .thenCompose(
                  _ -> requests.commitEntry(context, new LogEntry.AddArtifact(sha256, sizeBytes)));
        });
  }

  CompletableFuture<ArtifactContent> openArtifact(String sha256) {
    return requests.runRequest(
        context -> {
          if (!context.getState().getArtifacts().isComplete(sha256)) {
            throw createNotFoundException(sha256);
          }
          String name = context.environment().nodeName();
          ArtifactFiles files = context.artifacts().getServer().getFiles();
          return submitTask(context.environment(), () -> files.openFile(sha256))
              .thenApply(
                  content ->
                      content.orElseThrow(
                          () ->
                              new ApiException(
                                  Code.UNAVAILABLE,
                                  name + " has yet to copy the JAR with SHA-256 " + sha256,
                                  name)));
        });
  }

  private static ApiException createNotFoundException(String sha256) {
    return new ApiException(
        Code.NOT_FOUND, "the managers do not store the JAR with SHA-256 " + sha256);
  }

  /** A failure of {@code task} fails the request instead of stopping the node. */
  private static <T> CompletableFuture<T> submitTask(Environment environment, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    environment
        .scheduler()
        .<Runnable>submit(
            ArtifactServer.EXECUTOR,
            () -> {
              try {
                T value = task.call();
                return () -> result.complete(value);
              } catch (IOException e) {
                return () ->
                    result.completeExceptionally(
                        new ApiException(
                            Code.INTERNAL,
                            environment.nodeName() + " cannot access the JAR: " + e));
              }
            },
            Runnable::run);
    return result;
  }

  /** It outlasts the term, so that a leader that is elected again needs no second upload. */
  private final class Upload implements ArtifactUpload {
    private final Environment environment;
    private final ArtifactServer server;
    private final String sha256;
    private final ArtifactFiles.Writer writer;
    private int sizeBytes;

    Upload(LeaderContext context, String sha256) {
      environment = context.environment();
      server = context.artifacts().getServer();
      this.sha256 = sha256;
      writer = server.getFiles().createWriter(sha256);
    }

    @Override
    public CompletableFuture<?> appendBytes(byte[] bytes) {
      if (bytes.length > NetworkLimits.MAX_ARTIFACT_BYTES - sizeBytes) {
        throw new ApiException(
            Code.TOO_LARGE, "the JAR exceeds " + NetworkLimits.MAX_ARTIFACT_BYTES + " bytes");
      }
      sizeBytes += bytes.length;
      return submitFromAnyThread(
          () -> {
            long usableBytes = environment.storage().getSpace().usableBytes();
            if (usableBytes < RESERVED_DISK_BYTES) {
              throw new IOException("its disk has only " + usableBytes + " free bytes");
            }
            writer.appendBytes(bytes);
            return bytes.length;
          },
          CompletableFuture::completedFuture);
    }

    @Override
    public CompletableFuture<?> finishUpload() {
      return submitFromAnyThread(
          writer::commitFile,
          actualSha256 -> {
            if (!actualSha256.equals(sha256)) {
              throw new ApiException(
                  Code.INVALID,
                  "the JAR has SHA-256 %s; expected %s".formatted(actualSha256, sha256));
            }
            server.addFile(sha256, sizeBytes);
            return retainArtifact(sha256);
          });
    }

    @Override
    public void discardUpload() {
      var _ =
          submitFromAnyThread(
              () -> {
                writer.discardFile();
                return sha256;
              },
              CompletableFuture::completedFuture);
    }

    /** {@code onResult} runs on the event loop. */
    private <T> CompletableFuture<?> submitFromAnyThread(
        Callable<T> task, Function<T, CompletableFuture<?>> onResult) {
      return requests.runOnEventLoop(
          () -> submitTask(environment, task).thenCompose(onResult::apply));
    }
  }
}
