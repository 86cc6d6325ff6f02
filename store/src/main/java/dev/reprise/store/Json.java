package dev.reprise.store;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;

/** Reprise's own JSON: manifest entries, messages and headers. Equal values give equal bytes. */
public final class Json {
  /** Shared, so never reconfigure it. It skips unknown fields, which newer writers may add. */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .annotationIntrospector(new NullsOnlyWhereDeclared())
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private Json() {}

  public static byte[] bytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(value.getClass() + " can't be written as JSON", e);
    }
  }

  public static <T> T parse(byte[] json, Class<T> type) throws Damaged {
    T value;
    try {
      value = MAPPER.readValue(json, type);
    } catch (IOException e) {
      // Jackson wraps what a record's constructor says in words of its own.
      String why = (e.getCause() == null ? e : e.getCause()).getMessage();
      throw new Damaged("not a valid " + type.getSimpleName() + ": " + why, e);
    }
    if (value == null) {
      throw new Damaged("not a valid " + type.getSimpleName() + ": null");
    }
    return value;
  }
}
