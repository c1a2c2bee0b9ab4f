package io.bumpless.runtime.host;

import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.IOException;
import java.util.List;

/** The storage of a client, which has no data directory. */
final class NoStorage implements Storage {
  @Override
  public StorageFile open(String name, AccessPattern accessPattern) throws IOException {
    throw new IOException("cannot open " + name + ": a client has no data directory");
  }

  @Override
  public List<String> list(String prefix) {
    return List.of();
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    throw new IOException("cannot rename " + sourceName + ": a client has no data directory");
  }

  @Override
  public void delete(String name) {}
}
