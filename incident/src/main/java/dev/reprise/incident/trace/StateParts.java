package dev.reprise.incident.trace;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Divides a key's state into the parts that an event can change on their own: each field at any
 * depth, each entry of a map, each element of a list, and the timer.
 */
final class StateParts {
  /**
   * One part. An element is known by its value, since its place shifts as others come and go.
   *
   * @param element the element's JSON, or empty for a field or an entry
   * @param repeat how many equal elements come before it
   */
  record Part(String path, String element, int repeat) {
    /** What an event did to it. */
    String change(Map<Part, JsonNode> before, JsonNode value) {
      return element.isEmpty()
          ? "%s %s -> %s"
              .formatted(path, before.containsKey(this) ? before.get(this) : "none", value)
          : path + " gained " + element;
    }

    /** Whether its key or element is part of some text. */
    boolean isNamedIn(String text) {
      int open = path.indexOf('[');
      int close = path.lastIndexOf(']');
      return (open >= 0 && close > open && text.contains(path.substring(open + 1, close)))
          || (!element.isEmpty() && text.contains(element));
    }

    /** Whether it is one of what may be very many. */
    boolean isOfACollection() {
      return !element.isEmpty() || path.contains("[");
    }
  }

  private final Map<Part, JsonNode> parts = new LinkedHashMap<>();

  private StateParts() {}

  /** Of a cell's plain JSON. A state that is null counts, since an event removed it. */
  static Map<Part, JsonNode> of(JsonNode cell) {
    var all = new StateParts();
    for (var top : cell.properties()) {
      all.add(top.getValue().isObject() ? "" : top.getKey(), top.getValue());
    }
    return all.parts;
  }

  private void add(String path, JsonNode value) {
    if (value.isObject() && !value.isEmpty()) {
      value
          .properties()
          .forEach(
              it -> add(path.isEmpty() ? it.getKey() : path + "." + it.getKey(), it.getValue()));
    } else if (value.isArray() && !value.isEmpty()) {
      Map<String, Integer> seen = new HashMap<>();
      for (JsonNode element : value) {
        if (element.size() == 2 && element.has("key") && element.has("value")) {
          add(path + "[" + element.get("key") + "]", element.get("value"));
        } else {
          String json = element.toString();
          parts.put(new Part(path, json, seen.merge(json, 1, Integer::sum) - 1), element);
        }
      }
    } else {
      parts.put(new Part(path, "", 0), value);
    }
  }
}
