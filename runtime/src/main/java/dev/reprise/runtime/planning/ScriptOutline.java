package dev.reprise.runtime.planning;

import dev.reprise.api.internal.Scripted;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What feeds what in a compiled script. Its jar has that in the form that EXPLAIN prints. */
record ScriptOutline(List<Block> blocks) {
  private static final Pattern BLOCK =
      Pattern.compile("(?m)^(input|operator|output) (\\S+) \\((.*)\\)$");
  private static final Pattern ITEM = Pattern.compile("\n  (?=\\S)");
  private static final Pattern BRANCH = Pattern.compile("\n +and ");

  /** A line, which goes on through the line ends in its literals. */
  private static final Pattern STEP = Pattern.compile("(?:'[^']*+'|[^\n']++|')++");

  private static final Pattern COUNTS_BY_BRANCH =
      Pattern.compile("aggregate COUNT\\(\\*\\) FILTER \\(\\$f\\d+ = 0\\)");

  private static final Pattern KEEPS_A_TABLE =
      Pattern.compile("the whole right table|each key's latest version");

  /**
   * An input, an operator, or one INSERT into an output.
   *
   * @param sides how its rows come about, for each side of a join and each branch of a union
   * @param constants the rows of a VALUES, or else nothing
   * @param does what an operator does, or else nothing
   * @param keeps what it stores, or else nothing
   */
  record Block(
      String kind,
      String name,
      String place,
      List<List<Feed>> sides,
      String constants,
      String does,
      String keeps) {
    Stream<Feed> feeds() {
      return sides.stream().flatMap(List::stream);
    }

    boolean isInput() {
      return kind.equals("input");
    }

    /** Its name, without the number that the script's order gives it. */
    String stem() {
      return name.replaceFirst("-\\d+$", "");
    }

    /** The word that ends an operator's stem, such as {@code join}. */
    String work() {
      return stem().replaceFirst(".*-", "");
    }

    @Override
    public String toString() {
      return name + " (" + place + ")";
    }
  }

  /** An input or operator, and the steps with no state that its rows then pass. */
  record Feed(String source, String steps) {}

  /** Where some rows go: to the block with this stem, through these steps. */
  record Use(String consumer, String steps) {}

  static ScriptOutline of(Scripted script) {
    String text = new ScriptCode(script).outline();
    List<MatchResult> titles = BLOCK.matcher(text).results().toList();
    List<Block> blocks = new ArrayList<>();
    for (MatchResult title : titles) {
      int next = blocks.size() + 1;
      String body =
          text.substring(
              title.end(), next < titles.size() ? titles.get(next).start() : text.length());
      blocks.add(
          new Block(
              title.group(1),
              title.group(2),
              title.group(3),
              items(body, "takes ").map(ScriptOutline::feeds).toList(),
              items(body, "reads  values").findAny().orElse(""),
              items(body, "does ").findAny().orElse(""),
              items(body, "keeps ").findAny().orElse("")));
    }
    return new ScriptOutline(blocks);
  }

  private static Stream<String> items(String body, String start) {
    return ITEM.splitAsStream(body)
        .filter(it -> it.startsWith(start))
        .map(it -> it.substring(start.length()).strip());
  }

  private static List<Feed> feeds(String side) {
    return BRANCH
        .splitAsStream(side)
        .map(it -> (it + " ").split("\\s", 2))
        .map(it -> new Feed(it[0], it[1]))
        .toList();
  }

  /** The inputs and operators. */
  List<Block> stages() {
    return blocks.stream().filter(it -> !it.kind.equals("output")).toList();
  }

  @Nullable Block stage(String name) {
    return stages().stream().filter(it -> it.name.equals(name)).findAny().orElse(null);
  }

  Set<Use> uses(Block source) {
    return blocks.stream()
        .flatMap(consumer ->
            consumer
                .feeds()
                .filter(it -> it.source.equals(source.name))
                .map(it -> new Use(consumer.stem(), it.steps)))
        .collect(Collectors.toSet());
  }

  /**
   * The tables whose rows an operator matches with each other. Those of an EXCEPT or an INTERSECT
   * are the branches of a union, whose rows it counts.
   */
  List<List<Feed>> comparedBy(Block operator) {
    boolean excepts = COUNTS_BY_BRANCH.matcher(operator.does).lookingAt();
    boolean intersects =
        operator.does.startsWith("aggregate COUNT(*) group by")
            && operator
                .feeds()
                .map(it -> stage(it.source))
                .allMatch(from -> from != null && from.work().equals("group"));
    List<List<Feed>> sides =
        excepts || intersects ? operator.feeds().map(List::of).toList() : operator.sides;
    return sides.size() < 2 ? List.of() : sides;
  }

  /**
   * The steps that choose the rows which an operator keeps with no bound in event time, to match
   * them with later ones. The planner moves a term of an ON that uses one side among these.
   */
  List<String> choiceOfKeptRows(Block operator) {
    List<List<Feed>> sides = comparedBy(operator);
    boolean both = keepsAllRows(operator.name);
    boolean right = KEEPS_A_TABLE.matcher(operator.keeps).lookingAt();
    return sides.stream()
        .skip(both ? 0 : right ? 1 : sides.size())
        .flatMap(List::stream)
        .flatMap(this::stepsOf)
        .toList();
  }

  /** Whether the operator compares tables, and keeps the rows of each with no bound. */
  boolean keepsAllRows(String name) {
    Block operator = stage(name);
    return operator != null
        && !comparedBy(operator).isEmpty()
        && (operator.keeps.startsWith("all rows of") || operator.sides.size() == 1);
  }

  /** It leaves out the lines that change when another query begins to share a table or a step. */
  private Stream<String> stepsOf(Feed feed) {
    Block source = stage(feed.source);
    return Stream.concat(
        source == null ? Stream.empty() : source.feeds().flatMap(this::stepsOf),
        STEP.matcher(feed.steps)
            .results()
            .map(it -> it.group().strip())
            .filter(it -> !it.isEmpty() && !it.equals("shared") && !it.startsWith("read ")));
  }
}
