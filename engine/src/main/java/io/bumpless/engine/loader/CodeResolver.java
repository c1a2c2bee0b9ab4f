package io.bumpless.engine.loader;

import io.bumpless.model.ComponentDefinition;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Finds the code of definitions outside a worker, and loads each JAR once. Its calls block. */
public final class CodeResolver {
  private final Function<String, byte[]> jarReader;
  private final Map<String, ComponentCode> codeBySha256 = new HashMap<>();

  /** {@code jarReader} returns the JAR with a SHA-256. */
  public CodeResolver(Function<String, byte[]> jarReader) {
    this.jarReader = jarReader;
  }

  public ComponentCode resolveCode(ComponentDefinition definition) {
    String sha256 = definition.artifactSha256();
    return sha256 == null
        ? ComponentCode.getBuiltIn()
        : codeBySha256.computeIfAbsent(sha256, _ -> ComponentCode.loadJar(jarReader.apply(sha256)));
  }

  /** Lets the code of every other JAR be unloaded. */
  public void retainJars(Set<String> sha256s) {
    codeBySha256.keySet().retainAll(sha256s);
  }
}
