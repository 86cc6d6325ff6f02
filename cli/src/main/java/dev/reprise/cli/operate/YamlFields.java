package dev.reprise.cli.operate;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import picocli.CommandLine.TypeConversionException;

/**
 * The fields of a mapping in YAML. Each value is the text that was written, so {@code no} and
 * {@code 1.10} stay as they are.
 */
final class YamlFields {
  private final Node mapping;
  private final Map<String, Node> fields = new LinkedHashMap<>();
  private final Set<String> asked = new LinkedHashSet<>();

  YamlFields(Node node) {
    mapping = node;
    if (!(node instanceof MappingNode pairs)) {
      throw refusal(node, "expected lines of the form NAME: VALUE");
    }
    for (NodeTuple pair : pairs.getValue()) {
      String name = text(pair.getKeyNode());
      if (fields.put(name, pair.getValueNode()) != null) {
        throw refusal(pair.getKeyNode(), "'" + name + "' is given twice");
      }
    }
  }

  String required(String name) {
    Node value = field(name);
    if (value == null) {
      throw refusal(mapping, "'" + name + "' is missing");
    }
    return text(value);
  }

  <T> @Nullable T optional(String name, Function<String, T> parser) {
    Node value = field(name);
    if (value == null) {
      return null;
    }
    String text = text(value);
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException | TypeConversionException e) {
      throw refusal(value, name + ": " + e.getMessage());
    }
  }

  Map<String, String> map(String name) {
    Node value = field(name);
    Map<String, String> texts = new TreeMap<>();
    if (value != null) {
      new YamlFields(value).fields.forEach((key, each) -> texts.put(key, text(each)));
    }
    return texts;
  }

  /** A list, or a single value as a list of one. */
  @Nullable List<String> list(String name) {
    return switch (field(name)) {
      case null -> null;
      case SequenceNode items -> items.getValue().stream().map(YamlFields::text).toList();
      case Node one -> List.of(text(one));
    };
  }

  /** Throws if there is a field that nobody has asked for. */
  void refuseOthers() {
    fields.forEach((name, value) -> {
      if (!asked.contains(name)) {
        throw refusal(value, "'%s' is not one of the settings %s".formatted(name, asked));
      }
    });
  }

  private @Nullable Node field(String name) {
    asked.add(name);
    return fields.get(name);
  }

  private static String text(Node node) {
    if (node instanceof ScalarNode scalar) {
      return scalar.getValue();
    }
    throw refusal(node, "expected a single value; quote it if it has brackets or braces");
  }

  private static IllegalArgumentException refusal(Node at, String why) {
    return new IllegalArgumentException(
        "line %d: %s".formatted(at.getStartMark().getLine() + 1, why));
  }
}
