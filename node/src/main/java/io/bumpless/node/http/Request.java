package io.bumpless.node.http;

import com.sun.net.httpserver.HttpExchange;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ApiException.Code;
import io.bumpless.protocol.http.ApiJson;
import io.bumpless.protocol.http.ApiLimits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.zip.InflaterInputStream;

/**
 * An authorized request. A getter throws {@link ApiException} for a malformed value.
 *
 * @param user the name in the client's certificate
 */
record Request(String user, HttpExchange exchange, InputStream body, MatchResult path) {

  String getPathParameter() {
    return decodeEscapes(path.group(1));
  }

  private static String decodeEscapes(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
  }

  Optional<String> findQueryParameter(String name) {
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    return Arrays.stream(query.split("&", -1))
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> decodeEscapes(pair.substring(name.length() + 1)))
        .findFirst();
  }

  long getQueryNumber(String name, long max, long defaultValue) {
    return parseNumber(name, findQueryParameter(name).orElse(Long.toString(defaultValue)), max);
  }

  long getQueryNumber(String name, long max) {
    return parseNumber(name, findQueryParameter(name).orElse(""), max);
  }

  long getPathNumber() {
    return parseNumber("id", getPathParameter(), Long.MAX_VALUE);
  }

  private static long parseNumber(String name, String text, long max) {
    if (!text.matches("[0-9]{1,19}")
        || Long.compareUnsigned(Long.parseUnsignedLong(text), max) > 0) {
      throw new ApiException(
          Code.INVALID,
          "%s is \"%s\"; expected an integer from 0 to %d".formatted(name, text, max));
    }
    return Long.parseLong(text);
  }

  byte[] readBody() throws IOException {
    return readBody(ApiLimits.MAX_BODY_BYTES);
  }

  private byte[] readBody(int maxInflatedBytes) throws IOException {
    checkDeclaredSize(ApiLimits.MAX_BODY_BYTES);
    byte[] bytes = body.readNBytes(ApiLimits.MAX_BODY_BYTES + 1);
    checkBodySize(bytes.length, ApiLimits.MAX_BODY_BYTES);
    return isCompressed() ? inflateBody(bytes, maxInflatedBytes) : bytes;
  }

  /** Returns the decoded body as a stream, whose reader must enforce {@code maxBytes} too. */
  InputStream openBody(int maxBytes) {
    checkDeclaredSize(maxBytes);
    return isCompressed() ? new InflaterInputStream(body) : body;
  }

  private void checkDeclaredSize(int maxBytes) {
    String declaredLength = exchange.getRequestHeaders().getFirst("Content-Length");
    if (declaredLength != null) {
      checkBodySize(Long.parseLong(declaredLength), maxBytes);
    }
  }

  private boolean isCompressed() {
    String encoding = exchange.getRequestHeaders().getFirst("Content-Encoding");
    if (encoding != null && !encoding.equalsIgnoreCase("deflate")) {
      throw new ApiException(
          Code.INVALID, "Content-Encoding is " + encoding + "; expected deflate or none");
    }
    return encoding != null;
  }

  <T> T readJson(Class<T> type) throws IOException {
    try {
      return ApiJson.readRequest(readBody(ApiLimits.MAX_INFLATED_JSON_BYTES), type);
    } catch (IllegalArgumentException e) {
      throw new ApiException(Code.INVALID, String.valueOf(e.getMessage()));
    }
  }

  private static byte[] inflateBody(byte[] compressed, int maxBytes) {
    try (InflaterInputStream stream =
        new InflaterInputStream(new ByteArrayInputStream(compressed))) {
      byte[] body = stream.readNBytes(maxBytes + 1);
      checkBodySize(body.length, maxBytes);
      return body;
    } catch (IOException e) {
      throw new ApiException(
          Code.INVALID, "the request body is not a zlib stream: " + e.getMessage());
    }
  }

  private static void checkBodySize(long sizeBytes, int maxBytes) {
    if (sizeBytes > maxBytes) {
      throw new ApiException(Code.TOO_LARGE, "the request body exceeds " + maxBytes + " bytes");
    }
  }
}
