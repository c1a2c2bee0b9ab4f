package io.bumpless.rig.scenario;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.Instance;
import io.bumpless.engine.loader.CodeRefusedException;
import io.bumpless.engine.loader.CodeResolver;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.file.NetworkFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Finds, without a cluster, the components whose type is unknown or refuses their definition. */
public final class ComponentTypeChecker {
  private ComponentTypeChecker() {}

  /**
   * Returns one error for each such component of {@code content}, which was read from {@code file}.
   */
  public static List<String> findErrors(Path file, NetworkFile content) {
    CodeResolver codeResolver =
        new CodeResolver(sha256 -> requireNonNull(content.artifacts().get(sha256)));
    List<String> errors = new ArrayList<>();
    for (ComponentSpec component : content.network().components()) {
      try {
        var _ =
            new Instance(codeResolver.resolveCode(component.definition()), component.definition());
      } catch (ComponentException | CodeRefusedException e) {
        errors.add(file + ": components[" + component.name() + "]: " + e.getMessage());
      }
    }
    return errors;
  }
}
