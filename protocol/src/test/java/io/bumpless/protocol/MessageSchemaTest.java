package io.bumpless.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The codec follows the declarations, so an edit to one silently changes the wire format. */
class MessageSchemaTest {
  private static final Path SCHEMA_FILE = Path.of("src/test/resources/message-schema.txt");

  private final SortedSet<String> definitions = new TreeSet<>();

  @Test
  void declarationsMatchRecordedSchema() throws IOException {
    for (Class<?> root : List.of(Message.class, GatewayAssignment.class, WorkerAssignment.class)) {
      describeType(root);
    }
    if (Boolean.getBoolean("rewriteSchema")) {
      Files.write(SCHEMA_FILE, definitions);
    }

    assertThat(definitions)
        .as(
            "Raise Connection.PROTOCOL_VERSION if it has been released, then run scripts/test MessageSchemaTest -DrewriteSchema=true")
        .containsExactlyElementsOf(Files.readAllLines(SCHEMA_FILE));
  }

  /** Returns the name of {@code type}, and records the definitions that it depends on. */
  private String describeType(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Stream.of(generic.getActualTypeArguments())
          .map(this::describeType)
          .toList()
          .toString();
    }
    Class<?> plain = (Class<?>) type;
    String name = plain.getCanonicalName().replace(plain.getPackageName() + ".", "");
    if (plain.isEnum()) {
      definitions.add(name + " = enum " + Arrays.toString(plain.getEnumConstants()));
    } else if (plain.isSealed()) {
      Class<?>[] subtypes = plain.getPermittedSubclasses();
      Stream.of(subtypes).forEach(this::describeType);
      definitions.add(
          name + " = union " + Stream.of(subtypes).map(Class::getSimpleName).sorted().toList());
    } else if (plain.isRecord()) {
      definitions.add(
          name
              + " = record "
              + Stream.of(plain.getRecordComponents()).map(this::describeComponent).toList());
    }
    return name;
  }

  private String describeComponent(RecordComponent component) {
    boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    return component.getName()
        + ": "
        + describeType(component.getGenericType())
        + (isNullable ? "?" : "");
  }
}
