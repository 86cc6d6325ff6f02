package dev.reprise.formats.protobuf;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names of the messages in a registry's schema, as a context has them: {@code 0=a.Event
 * 0/0=a.Event.Scan 1=a.Other}, each after its indexes. Captures up to release 0.3.0 have only the
 * simple names of the outermost messages, in order.
 */
public final class ProtobufNames {
  private static final Pattern TOKEN =
      Pattern.compile(
          "//[^\\n]*|/\\*.*?\\*/|\"(?:[^\"\\\\]|\\\\.)*+\"|'(?:[^'\\\\]|\\\\.)*+'|[\\w.]+|\\S",
          Pattern.DOTALL);

  /** A pair of braces, which for a message has a name. */
  private static final class Block {
    final @Nullable String name;
    final String indexes;
    int messages;

    Block(@Nullable String name, String indexes) {
      this.name = name;
      this.indexes = indexes;
    }
  }

  private ProtobufNames() {}

  /** The names in a context by their indexes. It is empty for one of release 0.3.0 or earlier. */
  public static Map<String, String> byIndexes(List<String> context) {
    Map<String, String> names = new HashMap<>();
    for (String entry : context) {
      int at = entry.indexOf('=');
      if (at >= 0) {
        names.put(entry.substring(0, at), entry.substring(at + 1));
      }
    }
    return names;
  }

  /** The context for the text of a .proto file. */
  public static String contextOf(String file) {
    List<Block> messages = new ArrayList<>();
    Deque<Block> open = new ArrayDeque<>(List.of(new Block("", "")));
    List<String> statement = new ArrayList<>();
    String prefix = "";
    for (Matcher token = TOKEN.matcher(file); token.find() && !open.isEmpty(); ) {
      String word = token.group();
      Block outer = open.element();
      if (word.equals("{")) {
        boolean message =
            outer.name != null
                && statement.size() > 1
                && statement.get(statement.size() - 2).equals("message");
        open.push(
            message
                ? new Block(
                    outer.name + "." + statement.getLast(), outer.indexes + "/" + outer.messages++)
                : new Block(null, ""));
        if (message) {
          messages.add(open.element());
        }
      } else if (word.equals("}")) {
        open.pop();
      } else if (!word.equals(";")) {
        if (!word.startsWith("//") && !word.startsWith("/*")) {
          statement.add(word);
        }
        continue;
      } else if (open.size() == 1
          && statement.size() > 1
          && statement.getFirst().equals("package")) {
        prefix = String.join("", statement.subList(1, statement.size())) + ".";
      }
      statement.clear();
    }
    List<String> entries = new ArrayList<>();
    for (Block message : messages) {
      entries.add(
          message.indexes.substring(1) + "=" + prefix + String.valueOf(message.name).substring(1));
    }
    return String.join(" ", entries);
  }
}
