package io.bumpless.runtime.host;

import io.bumpless.model.file.DurableFiles;
import io.bumpless.runtime.StorageFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A {@link StorageFile} on a file channel. */
final class ChannelStorageFile implements StorageFile {
  private final Path directory;
  private final FileChannel channel;
  private final DiskMonitor monitor;
  private volatile boolean isNameSynced;

  ChannelStorageFile(Path directory, FileChannel channel, DiskMonitor monitor) {
    this.monitor = monitor;
    this.directory = directory;
    this.channel = channel;
  }

  FileChannel getChannel() {
    return channel;
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    long endPosition = position + target.remaining();
    while (target.hasRemaining()) {
      if (channel.read(target, endPosition - target.remaining()) < 0) {
        throw new EOFException("the file ends before position=" + endPosition);
      }
    }
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    long nextPosition = position;
    monitor.startOperation();
    try {
      while (source.hasRemaining()) {
        nextPosition += channel.write(source, nextPosition);
      }
    } finally {
      monitor.finishOperation();
    }
  }

  @Override
  public void sync() throws IOException {
    monitor.startOperation();
    try {
      channel.force(false);
      if (!isNameSynced) {
        DurableFiles.syncPath(directory);
        isNameSynced = true;
      }
    } finally {
      monitor.finishOperation();
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
