package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a cursor keeps of its table, so that {@link TableWatch} can tell how that has been altered.
 *
 * @param file its {@code relfilenode}, which changes whenever its rows are written anew
 * @param definitions a digest that changes whenever a column is altered
 * @param traits null if 0.5.0 wrote the cursor
 * @param filled the number of the last column that got a default in rows from before it, or 0
 * @param columns each one's name and type
 */
record TableVersion(
    long oid,
    long file,
    String definitions,
    @Nullable Traits traits,
    int filled,
    List<String> columns) {
  static final TableVersion NONE = new TableVersion(0, 0, "", null, 0, List.of());

  /**
   * More of what the catalog had.
   *
   * @param lastColumn the highest number that a column had been given
   * @param identities a digest of the columns' numbers, names and types
   * @param lastLabel the highest id among the labels of the columns' enums
   * @param types a digest of those labels, and of the fields of composite types
   * @param key the numbers and collations of the primary key's columns
   * @param toast the id of the table that has its large values, or 0
   * @param horizon every transaction before this one had ended
   * @param publication a digest of the publication's name
   * @param settings the transaction that last set the publication's options
   * @param routes a digest for each of the ways in which the publication had the table
   * @param generated the numbers of the columns that this or an earlier look saw as generated
   * @param numbers those of the columns that changes have; none if 0.6.0 wrote the cursor
   * @param allowed those of {@link #CHILDREN} and {@link #DEFERRABLE} that were true of the table
   * @param excuse the last use of {@code altered=ignore}
   */
  record Traits(
      int lastColumn,
      String identities,
      long lastLabel,
      String types,
      String key,
      long toast,
      String horizon,
      String publication,
      String settings,
      List<String> routes,
      List<String> generated,
      List<String> numbers,
      List<String> allowed,
      @Nullable Excuse excuse) {
    static final String CHILDREN = "children";
    static final String DEFERRABLE = "deferrable";

    /** These are stored among the routes, where a node of 0.6.0 passes over them. */
    private static final String NUMBER = "number=";

    private static final String ALLOWED = "allowed=";
    private static final String EXCUSE = "excuse=";

    private static List<String> after(String prefix, List<String> texts) {
      return texts.stream()
          .filter(it -> it.startsWith(prefix))
          .map(it -> it.substring(prefix.length()))
          .toList();
    }

    private static Traits parse(String text) {
      String[] parts = text.split("~", -1);
      List<String> routes = List.of(parts[9].split(",", -1));
      return new Traits(
          Integer.parseInt(parts[0]),
          parts[1],
          Long.parseLong(parts[2]),
          parts[3],
          parts[4],
          Long.parseLong(parts[5]),
          parts[6],
          parts[7],
          parts[8],
          routes.stream().filter(it -> !it.contains("=")).toList(),
          Arrays.stream(parts).skip(10).toList(),
          after(NUMBER, routes).stream().flatMap(it -> Stream.of(it.split("\\.", 0))).toList(),
          after(ALLOWED, routes),
          after(EXCUSE, routes).stream().findFirst().map(Excuse::parse).orElse(null));
    }

    private Traits with(@Nullable Excuse other) {
      return new Traits(
          lastColumn,
          identities,
          lastLabel,
          types,
          key,
          toast,
          horizon,
          publication,
          settings,
          routes,
          generated,
          numbers,
          allowed,
          other);
    }

    private String text() {
      List<String> more = new ArrayList<>(routes.isEmpty() ? List.of("") : routes);
      if (!numbers.isEmpty()) {
        more.add(NUMBER + String.join(".", numbers));
      }
      allowed.forEach(it -> more.add(ALLOWED + it));
      if (excuse != null) {
        more.add(EXCUSE + excuse.text());
      }
      return Stream.of(
                  lastColumn,
                  identities,
                  lastLabel,
                  types,
                  key,
                  toast,
                  horizon,
                  publication,
                  settings,
                  String.join(",", more))
              .map(Object::toString)
              .collect(joining("~"))
          + generated.stream().map(it -> "~" + it).collect(joining());
    }
  }

  static TableVersion parse(String text) {
    String[] parts = text.split("/", -1);
    String[] digests = parts[2].split("~", 2);
    return new TableVersion(
        Long.parseLong(parts[0]),
        Long.parseLong(parts[1]),
        digests[0],
        digests.length > 1 ? Traits.parse(digests[1]) : null,
        Integer.parseInt(parts[3]),
        Arrays.stream(parts).skip(4).map(it -> URLDecoder.decode(it, UTF_8)).toList());
  }

  /** It has no space. A node of 0.5.0 takes the traits for part of the definitions' digest. */
  String text() {
    return oid
        + "/"
        + file
        + "/"
        + definitions
        + (traits == null ? "" : "~" + traits.text())
        + "/"
        + filled
        + columns.stream().map(it -> "/" + URLEncoder.encode(it, UTF_8)).collect(joining());
  }

  @Nullable Excuse excuse() {
    return traits == null ? null : traits.excuse;
  }

  TableVersion with(@Nullable Excuse excuse) {
    return traits == null
        ? this
        : new TableVersion(oid, file, definitions, traits.with(excuse), filled, columns);
  }

  TableVersion withColumns(List<String> next) {
    return new TableVersion(oid, file, definitions, traits, filled, next);
  }
}
