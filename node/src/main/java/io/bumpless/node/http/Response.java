package io.bumpless.node.http;

import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.http.ApiJson;
import io.bumpless.protocol.http.ErrorResponse;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/** An HTTP response. It can be sent only once. */
record Response(int status, String contentType, InputStream body, int sizeBytes) {
  static final String JSON_TYPE = "application/json";

  Response(int status, String contentType, byte[] body) {
    this(status, contentType, new ByteArrayInputStream(body), body.length);
  }

  static Response ofJson(Object value) throws IOException {
    return new Response(200, JSON_TYPE, ApiJson.writeValue(value));
  }

  static Response ofError(ApiException error) throws IOException {
    int status =
        switch (error.getCode()) {
          case INVALID -> 400;
          case FORBIDDEN -> 403;
          case NOT_FOUND -> 404;
          case CONFLICT -> 409;
          case TOO_LARGE -> 413;
          case RATE_LIMITED -> 429;
          case INTERNAL -> 500;
          case UNAVAILABLE -> 503;
        };
    ErrorResponse body =
        new ErrorResponse(error.getCode(), String.valueOf(error.getMessage()), error.getLeader());
    return new Response(status, JSON_TYPE, ApiJson.writeValue(body));
  }
}
