package io.bumpless.rig.scenario;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.Instance;
import io.bumpless.engine.loader.CodeRefusedException;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.file.NetworkFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds, without a cluster, the components whose type is unknown or refuses their definition. */
public final class ComponentTypeChecker {
  private ComponentTypeChecker() {}

  /**
   * Returns one error for each such component of {@code content}, which was read from {@code file}.
   */
  public static List<String> findErrors(Path file, NetworkFile content) {
    Map<String, ComponentCode> codeBySha256 = new HashMap<>();
    List<String> errors = new ArrayList<>();
    for (ComponentSpec component : content.network().components()) {
      String sha256 = component.definition().artifactSha256();
      try {
        ComponentCode code =
            sha256 == null
                ? ComponentCode.getBuiltIn()
                : codeBySha256.computeIfAbsent(
                    sha256,
                    _ -> ComponentCode.loadJar(requireNonNull(content.artifacts().get(sha256))));
        var _ = new Instance(code, component.definition());
      } catch (ComponentException | CodeRefusedException e) {
        errors.add(file + ": components[" + component.name() + "]: " + e.getMessage());
      }
    }
    return errors;
  }
}
