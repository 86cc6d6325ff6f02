package dev.reprise.plugins.postgres;

import dev.reprise.plugins.postgres.TableVersion.Traits;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog says of a table at one moment.
 *
 * @param earlierIdentities as {@link Traits#identities}, of just the columns that an earlier look
 *     could have seen
 * @param earlierTypes the same for {@link Traits#types}
 * @param lastDropped the highest number of a dropped column, or 0
 * @param mayBeUnlogged whether the server would allow {@code SET UNLOGGED}, as it does unless the
 *     publication names the table itself
 */
record CatalogLook(
    TableVersion version,
    Traits traits,
    String earlierIdentities,
    String earlierTypes,
    int lastDropped,
    boolean logged,
    boolean mayBeUnlogged) {

  /**
   * It is one statement, and so sees whole migrations. A row of the catalog gets a new {@code xmin}
   * whenever it is written, which shows a change even after that has been undone.
   */
  private static final String QUERY =
      """
      WITH RECURSIVE
        asked AS MATERIALIZED (
          SELECT to_regclass(?)::oid AS id, ?::name AS publication, ?::int AS last_column, ?::oid AS last_label),
        columns AS (
          SELECT a.xmin, attnum, attname, atttypid, atthasmissing, attnum <= last_column AS earlier
          FROM asked JOIN pg_attribute a ON attrelid = id
          WHERE attnum > 0 AND NOT attisdropped AND attgenerated = ''),
        types (type, earlier) AS (
          SELECT atttypid, earlier FROM columns WHERE atttypid >= 16384
          UNION
          SELECT part, earlier FROM types, LATERAL (
            SELECT unnest(ARRAY[typbasetype, typelem]
              || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
              || ARRAY(SELECT rngsubtype FROM pg_range WHERE type IN (rngtypid, rngmultitypid)))
            FROM pg_type WHERE oid = type) parts (part)
          WHERE part >= 16384),
        spellings AS (
          SELECT label, fact, earlier AND label <= last_label AS earlier FROM asked, types, LATERAL (
            SELECT oid, concat(oid, ' ', xmin) FROM pg_enum WHERE enumtypid = type
            UNION ALL
            SELECT 0, concat(type, ' ', attnum, ' ', atttypid) FROM pg_attribute
            WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = type) AND attnum > 0) facts (label, fact)),
        lineage (member, links) AS (
          SELECT id, '' FROM asked
          UNION ALL
          SELECT inhparent, concat(links, ' ', i.xmin) FROM lineage JOIN pg_inherits i ON inhrelid = member)
      SELECT c.oid, relfilenode, relnatts, reltoastrelid, relpersistence = 'p' AS logged, of_columns.*, of_types.*,
        of_key.*, pg_snapshot_xmin(pg_current_snapshot())::xid AS horizon, hashtext(publication) AS publication,
        concat(p.xmin) AS settings,
        (SELECT max(attnum) FROM pg_attribute WHERE attrelid = id AND attisdropped) AS last_dropped,
        ARRAY(SELECT attnum::text FROM pg_attribute WHERE attrelid = id AND attgenerated <> '') AS generated,
        EXISTS (SELECT FROM pg_inherits WHERE inhparent = id) AS has_children,
        NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = id) AS may_be_unlogged,
        ARRAY(SELECT hashtextextended(route, 0)::text FROM (
          SELECT p.oid::text WHERE puballtables
          UNION ALL
          SELECT r.oid || links FROM lineage JOIN pg_publication_rel r ON prrelid = member WHERE prpubid = p.oid
          UNION ALL
          SELECT concat(own.objid, ' ', home.xmin, links) FROM lineage
            JOIN pg_depend home ON (home.classid, home.objid, home.refclassid)
              = ('pg_class'::regclass, member, 'pg_namespace'::regclass)
            JOIN pg_depend own ON (own.refclassid, own.refobjid) = ('pg_publication'::regclass, p.oid)
            JOIN pg_depend named ON (named.classid, named.objid, named.refclassid, named.refobjid)
              = (own.classid, own.objid, home.refclassid, home.refobjid)) routes (route) ORDER BY 1) AS routes
      FROM asked JOIN pg_class c ON c.oid = id LEFT JOIN pg_publication p ON pubname = publication,
        LATERAL (
          SELECT concat(md5(string_agg(xmin::text, ',' ORDER BY attnum))) AS definitions,
            max(attnum) FILTER (WHERE atthasmissing) AS filled,
            coalesce(array_agg(fact ORDER BY attnum), '{}') AS columns,
            coalesce(array_agg(attnum::text ORDER BY attnum), '{}') AS numbers,
            md5(concat(string_agg(attnum || ' ' || fact, ',' ORDER BY attnum))) AS identities,
            md5(concat(string_agg(attnum || ' ' || fact, ',' ORDER BY attnum) FILTER (WHERE earlier)))
              AS earlier_identities
          FROM columns, concat(attname, ' ', atttypid) fact) of_columns,
        LATERAL (
          SELECT max(label) AS last_label, md5(concat(string_agg(DISTINCT fact, ',' ORDER BY fact))) AS types,
            md5(concat(string_agg(DISTINCT fact, ',' ORDER BY fact) FILTER (WHERE earlier))) AS earlier_types
          FROM spellings) of_types,
        LATERAL (
          SELECT concat(string_agg(attnum || '.' || attcollation, ',' ORDER BY array_position(conkey, attnum))) AS key,
            bool_or(condeferrable) AS key_is_deferrable
          FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
          WHERE conrelid = id AND contype = 'p') of_key\
      """;

  /** Looks at the table that has this name now, if any. */
  static Optional<CatalogLook> take(
      Connection connection, String table, String publication, @Nullable Traits earlier)
      throws SQLException {
    return Sql.query(
            connection,
            QUERY,
            row -> of(row, earlier == null ? List.of() : earlier.generated()),
            table,
            publication,
            earlier == null ? 0 : earlier.lastColumn(),
            earlier == null ? 0 : earlier.lastLabel())
        .stream()
        .findFirst();
  }

  private static CatalogLook of(ResultSet row, List<String> wereGenerated) throws SQLException {
    List<String> allowed = new ArrayList<>();
    if (row.getBoolean("has_children")) {
      allowed.add(Traits.CHILDREN);
    }
    if (row.getBoolean("key_is_deferrable")) {
      allowed.add(Traits.DEFERRABLE);
    }
    var traits =
        new Traits(
            row.getInt("relnatts"),
            row.getString("identities"),
            row.getLong("last_label"),
            row.getString("types"),
            row.getString("key"),
            row.getLong("reltoastrelid"),
            row.getString("horizon"),
            row.getString("publication"),
            row.getString("settings"),
            List.of((String[]) row.getArray("routes").getArray()),
            Stream.concat(
                    wereGenerated.stream(),
                    Stream.of((String[]) row.getArray("generated").getArray()))
                .distinct()
                .sorted()
                .toList(),
            List.of((String[]) row.getArray("numbers").getArray()),
            allowed,
            null);
    return new CatalogLook(
        new TableVersion(
            row.getLong("oid"),
            row.getLong("relfilenode"),
            row.getString("definitions"),
            traits,
            row.getInt("filled"),
            List.of((String[]) row.getArray("columns").getArray())),
        traits,
        row.getString("earlier_identities"),
        row.getString("earlier_types"),
        row.getInt("last_dropped"),
        row.getBoolean("logged"),
        row.getBoolean("may_be_unlogged"));
  }
}
