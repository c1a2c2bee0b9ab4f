package io.bumpless.node.format;

import io.bumpless.protocol.codec.Variants;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes the encoding of a type in one format version, as a tree of {@code name: type} lines.
 */
final class Schema {
  private final int version;
  private final List<String> lines = new ArrayList<>();

  private Schema(int version) {
    this.version = version;
  }

  static List<String> describeTypes(List<Class<?>> roots, int version) {
    Schema schema = new Schema(version);
    roots.forEach(root -> schema.addType(0, root.getSimpleName() + ":", root));
    return schema.lines;
  }

  /** Returns {@code lines} without their names, which are not encoded. */
  static List<String> removeNames(List<String> lines) {
    return lines.stream().map(line -> line.replaceFirst("\\w+:", "")).toList();
  }

  private void addType(int depth, String label, Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (arguments.length == 1) {
        addType(depth, label + " list of", arguments[0]);
      } else {
        addLine(depth, label + " map");
        addType(depth + 1, "key:", arguments[0]);
        addType(depth + 1, "value:", arguments[1]);
      }
      return;
    }
    Class<?> plain = Variants.getStoredType((Class<?>) type, version);
    if (plain.isEnum()) {
      addLine(depth, label + " enum");
      Variants.listConstants(plain, version)
          .forEach(constant -> addLine(depth + 1, constant.name() + ": constant"));
    } else if (plain.isSealed()) {
      addLine(depth, label + " union");
      Variants.assignTags(plain, version)
          .forEach(
              (tag, subtype) ->
                  addType(depth + 1, subtype.getSimpleName() + ": tag " + tag, subtype));
    } else if (plain.isRecord()) {
      addLine(depth, label + " record");
      for (RecordComponent component : plain.getRecordComponents()) {
        if (Variants.getFirstVersion(component) <= version) {
          // A nullable value has the encoding of a list with at most one element.
          boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
          addType(
              depth + 1,
              component.getName() + (isNullable ? ": list of" : ":"),
              component.getGenericType());
        }
        if (Variants.precedesRemoved(component, version)) {
          addLine(depth + 1, "removed: boolean");
        }
      }
    } else {
      addLine(depth, label + " " + plain.getSimpleName());
    }
  }

  private void addLine(int depth, String text) {
    lines.add("  ".repeat(depth) + text);
  }
}
