package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;

/**
 * What tells whether a table has been altered in a way that changes its rows, of which the log says
 * nothing.
 *
 * @param file its {@code relfilenode}, which changes whenever its rows are written anew
 * @param definitions a digest that changes whenever a column is altered
 * @param filled the number of the last column that got a default in rows from before it, or 0
 * @param columns each one's name and type
 */
record TableVersion(long oid, long file, String definitions, int filled, List<String> columns) {
  static final TableVersion NONE = new TableVersion(0, 0, "", 0, List.of());

  /** That of the table which has this name now, if any. */
  static TableVersion read(Connection connection, String name) throws SQLException {
    return Sql.query(
            connection,
            """
            SELECT c.oid, relfilenode, md5(string_agg(a.xmin::text, ',' ORDER BY attnum)),
              coalesce(max(attnum) FILTER (WHERE atthasmissing), 0),
              array_agg(attname || ' ' || atttypid ORDER BY attnum)
            FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid
            WHERE c.oid = to_regclass(?) AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
            GROUP BY c.oid, relfilenode\
            """,
            row ->
                new TableVersion(
                    row.getLong(1),
                    row.getLong(2),
                    row.getString(3),
                    row.getInt(4),
                    List.of((String[]) row.getArray(5).getArray())),
            name)
        .stream()
        .findFirst()
        .orElse(NONE);
  }

  static TableVersion parse(String text) {
    String[] parts = text.split("/", -1);
    return new TableVersion(
        Long.parseLong(parts[0]),
        Long.parseLong(parts[1]),
        parts[2],
        Integer.parseInt(parts[3]),
        Arrays.stream(parts).skip(4).map(it -> URLDecoder.decode(it, UTF_8)).toList());
  }

  /** It has no space. */
  String text() {
    return oid
        + "/"
        + file
        + "/"
        + definitions
        + "/"
        + filled
        + columns.stream().map(it -> "/" + URLEncoder.encode(it, UTF_8)).collect(joining());
  }

  /** Goes on to what the catalog has now. The columns stay, as the log may be far behind that. */
  TableVersion followedBy(TableVersion now, boolean ignoring) {
    if (now.oid != oid) {
      throw new IllegalArgumentException(
          "the table has been dropped, renamed or replaced. Put it back, or read it anew, in a new"
              + " pipeline or as a new input");
    }
    // VACUUM FULL changes only the file, and a new default only the definitions.
    if (now.file != file && !now.definitions.equals(definitions) && !ignoring) {
      throw altered("its rows were rewritten");
    }
    if (now.filled > filled && !ignoring) {
      throw altered("a column was added with a default, which the earlier rows now have");
    }
    var _ = withColumns(now.columns, ignoring);
    return new TableVersion(oid, now.file, now.definitions, now.filled, columns);
  }

  /** Goes on to the columns that the log has next. */
  TableVersion withColumns(List<String> next, boolean ignoring) {
    for (String column : columns) {
      if (!next.contains(column) && !ignoring) {
        throw altered(
            "its column %s was dropped, renamed or given another type"
                .formatted(column.substring(0, column.lastIndexOf(' '))));
      }
    }
    return new TableVersion(oid, file, definitions, filled, next);
  }

  private static IllegalArgumentException altered(String how) {
    return new IllegalArgumentException(
        "the table was altered: %s, and the log has no changes for that. If the values that the pipeline reads are as they were, add altered=ignore to the input's URL"
            .formatted(how));
  }
}
