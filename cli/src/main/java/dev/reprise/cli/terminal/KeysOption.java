package dev.reprise.cli.terminal;

import dev.reprise.client.KeyMeaning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The user's answer to what the keys of an output's messages mean. */
public final class KeysOption {
  @Option(
      names = "--keys",
      paramLabel = "OUTPUT=HOW",
      description =
          "With --apply, for messages to which Java code gives keys: `replace` if each replaces the"
              + " earlier ones of its key, or `append` if each is an event.")
  List<String> pairs = new ArrayList<>();

  /** Null unless the repair is to be applied. */
  public @Nullable Map<String, KeyMeaning> meanings(boolean apply) {
    if (!apply && !pairs.isEmpty()) {
      throw new IllegalArgumentException("--keys goes with --apply");
    }
    Map<String, KeyMeaning> meanings = new TreeMap<>();
    Pairs.of("--keys", pairs).forEach((output, how) -> meanings.put(output, parse(how)));
    return apply ? meanings : null;
  }

  private static KeyMeaning parse(String how) {
    return switch (how) {
      case "replace" -> KeyMeaning.REPLACE;
      case "append" -> KeyMeaning.APPEND;
      default -> throw new IllegalArgumentException("--keys takes OUTPUT=replace or OUTPUT=append");
    };
  }
}
