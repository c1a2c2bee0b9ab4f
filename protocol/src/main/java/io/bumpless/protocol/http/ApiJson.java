package io.bumpless.protocol.http;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.deser.std.StringDeserializer;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.bumpless.protocol.codec.StringCache;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Collectors;

/** The JSON form of the HTTP API's records: snake_case keys and lowercase enum constants. */
public final class ApiJson {
  /** The record components that a request may omit. */
  private static final Set<String> OPTIONAL_COMPONENTS =
      Set.of(
          "artifactSha256",
          "allowsInputLoss",
          "allowsUnproven",
          "autoRevertMs",
          "base",
          "baseEpoch",
          "deletableComponents",
          "failedComponents",
          "group",
          "max",
          "min",
          "parts",
          "rate",
          "resetState",
          "restoreState",
          "importedStates",
          "saveState",
          "recoveryTimeS",
          "semanticsVersion",
          "signals",
          "timeoutMs",
          "sourceSha256");

  private static final JsonMapper RESPONSE_MAPPER =
      createBuilder().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  private static final JsonMapper REQUEST_MAPPER =
      createBuilder()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .addModule(
              new SimpleModule().addDeserializer(String.class, new DeduplicatingDeserializer()))
          .annotationIntrospector(new RequiredComponents())
          .build();

  static {
    // The manifest of a backup holds the whole audit record in one string.
    RESPONSE_MAPPER
        .getFactory()
        .setStreamReadConstraints(
            StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build());
  }

  private ApiJson() {}

  public static byte[] writeValue(Object value) throws IOException {
    return RESPONSE_MAPPER.writeValueAsBytes(value);
  }

  public static <T> T readResponse(byte[] json, Class<T> type) throws IOException {
    return RESPONSE_MAPPER.readValue(json, type);
  }

  /**
   * Parses a request strictly, so that no unexpected null reaches a manager's event loop.
   *
   * @throws IllegalArgumentException with the path of an unknown, missing or malformed key
   */
  public static <T> T readRequest(byte[] json, Class<T> type) {
    T request;
    try {
      request = REQUEST_MAPPER.readValue(json, type);
    } catch (JsonMappingException e) {
      throw new IllegalArgumentException("request body" + formatPath(e) + ": " + getCause(e), e);
    } catch (IOException e) {
      throw new IllegalArgumentException("the request body is not JSON: " + e.getMessage(), e);
    }
    if (request == null) {
      throw new IllegalArgumentException("the request body is null; expected an object");
    }
    return request;
  }

  private static String formatPath(JsonMappingException failure) {
    return failure.getPath().stream()
        .map(step -> step.getIndex() >= 0 ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
        .collect(Collectors.joining());
  }

  private static String getCause(JsonMappingException failure) {
    return switch (failure) {
      case InvalidNullException _ -> "a value is required";
      case UnrecognizedPropertyException _ -> "unknown key";
      default -> failure.getOriginalMessage();
    };
  }

  private static JsonMapper.Builder createBuilder() {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
        .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE);
  }

  private static final class DeduplicatingDeserializer extends StringDeserializer {
    private static final long serialVersionUID = 1;

    @Override
    public String deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return StringCache.deduplicateString(super.deserialize(parser, context));
    }
  }

  private static final class RequiredComponents extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonSetter.Value findSetterInfo(Annotated member) {
      String name =
          member instanceof AnnotatedParameter parameter && parameter.getDeclaringClass().isRecord()
              ? parameter.getDeclaringClass().getRecordComponents()[parameter.getIndex()].getName()
              : member.getName();
      return OPTIONAL_COMPONENTS.contains(name)
          ? JsonSetter.Value.empty()
          : JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL);
    }
  }
}
