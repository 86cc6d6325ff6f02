package dev.reprise.plugins.lake.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Message;
import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.TableRow;
import dev.reprise.connect.Connectors;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Columns, statistics and snapshots, with no faults. */
@Tag("slow")
class IcebergTableTest {
  private static final Field ID = column("id", TypeName.LONG);

  private final Connectors connectors = new Connectors("p", getClass().getClassLoader());
  private RestCatalogServer server;
  private String url;
  private long epoch;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    server = new RestCatalogServer(dir, Map.of());
    url = "iceberg://shop.items?" + server.options("rest");
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void aSnapshotIsReadOnceThroughRestartsWhateverBecomesOfTheTable() throws IOException {
    var schema = new RowSchema(List.of(ID, column("first name", TypeName.STRING)), List.of("id"));
    write("", schema, List.of(List.of(1L, "a"), List.of(2L, "b"), List.of(3L, "c")));
    write("", schema, List.of(List.of(2L, "B"), List.of(4L, "d")));
    List<Source.Partition> plan;
    try (Source source = connectors.source("in", url)) {
      plan = source.plan();
    }
    write("", schema, List.of(List.of(1L, "later")));
    table().updateSchema().renameColumn("first name", "other").commit();

    var rows = new Rows();
    for (Source.Partition partition : plan) {
      Source.Cursor at = partition.start();
      for (boolean more = true; more; ) {
        try (Source source = connectors.source("in", url)) {
          Source.Reader reader = source.open(partition, at);
          more = reader.read(1, rows) != Source.Status.ENDED;
          at = reader.cursor();
        }
      }
    }
    assertThat(rows.names).containsExactlyInAnyOrder("a", "B", "c", "d");
  }

  @Test
  void statisticsAndPartitionsHideNoRowFromAFilter() throws IOException {
    Instant before1970 = Instant.parse("1969-12-31T23:59:59.9999999Z");
    write(
        "&partition-by=day(seen)",
        new RowSchema(
            List.of(
                ID,
                column("ratio", TypeName.DOUBLE),
                column("seen", TypeName.INSTANT),
                column("name", TypeName.STRING)),
            List.of()),
        List.of(
            List.of(1L, Double.NaN, before1970, "é".repeat(100)),
            List.of(2L, 5.0, before1970, "z"),
            List.of(3L, -1.0, Instant.EPOCH, "a")));

    assertThat(idsWhere(Expressions.isNaN("ratio"))).containsExactly(1L);
    assertThat(idsWhere(Expressions.equal("ratio", 5.0))).containsExactly(2L);
    assertThat(idsWhere(Expressions.equal("name", "é".repeat(100)))).containsExactly(1L);
    assertThat(idsWhere(Expressions.lessThan("seen", 0L))).containsExactly(1L, 2L);
  }

  @Test
  void anUpgradeMayAddAColumnButNotChangeOne() throws IOException {
    write("", new RowSchema(List.of(ID), List.of()), List.of(List.of(1L)));
    write(
        "",
        new RowSchema(List.of(column("size", TypeName.INT), ID), List.of()),
        List.of(List.of(7, 2L)));

    assertThat(idsWhere(Expressions.isNull("size"))).containsExactly(1L);
    assertThat(idsWhere(Expressions.equal("size", 7))).containsExactly(2L);
    assertThatThrownBy(() ->
            write(
                "",
                new RowSchema(List.of(ID, column("size", TypeName.LONG)), List.of()),
                List.of()))
        .hasMessage("'size' is int in the table, which can't hold the rows' long");
  }

  @Test
  void upsertsThatCouldChangePartitionAreRefused() {
    var schema = new RowSchema(List.of(ID, column("size", TypeName.INT)), List.of("id"));

    assertThatThrownBy(() -> write("&partition-by=size", schema, List.of()))
        .hasMessageContaining("must be in the key");
  }

  @Test
  void theLimitsAreThoseOfTheTablesOwnColumns() throws IOException {
    var declared = new RowSchema.Type(TypeName.DECIMAL, 5, 2, List.of());
    write("", new RowSchema(List.of(prices(declared)), List.of()), List.of());
    var later =
        new RowSchema(
            List.of(prices(RowSchema.Type.of(TypeName.DECIMAL)), column("tax", TypeName.DECIMAL)),
            List.of());

    try (Sink sink = connectors.sink("out", url)) {
      assertThat(sink.limits(later))
          .containsExactly(
              ColumnLimit.digits(List.of("net prices", "element"), 5, 2),
              ColumnLimit.digits(List.of("tax"), 38, 18));
    }
  }

  private static Field prices(RowSchema.Type type) {
    return new Field(
        "net prices",
        new RowSchema.Type(TypeName.LIST, 0, 0, List.of(new Field("element", type, false))),
        false);
  }

  @Test
  void anyTextMayBeAPartition() throws IOException {
    write(
        "&partition-by=name",
        new RowSchema(List.of(ID, column("name", TypeName.STRING)), List.of()),
        List.of(List.of(1L, "é".repeat(100)), List.of(2L, "")));

    assertThat(idsWhere(Expressions.equal("name", "é".repeat(100)))).containsExactly(1L);
    assertThat(idsWhere(Expressions.equal("name", ""))).containsExactly(2L);
  }

  private static Field column(String name, TypeName type) {
    return new Field(name, RowSchema.Type.of(type), false);
  }

  private Table table() {
    return server.catalog.loadTable(TableIdentifier.of("shop", "items"));
  }

  private List<Object> idsWhere(Expression filter) throws IOException {
    List<Object> ids = new ArrayList<>();
    try (var rows = IcebergGenerics.read(table()).where(filter).build()) {
      rows.forEach(it -> ids.add(it.getField("id")));
    }
    return ids;
  }

  private void write(String options, RowSchema schema, List<List<Object>> rows) throws IOException {
    try (Sink sink = connectors.sink("out", url + options)) {
      sink.check(schema);
      sink.publish(
          new Sink.Output(
              "p",
              ++epoch,
              Instant.EPOCH,
              List.of(new Given("part", 0, rows.size(), schema, rows))));
    }
  }

  private record Given(
      String name, int task, long records, RowSchema schema, List<List<Object>> rows)
      implements Sink.Part {
    @Override
    public void readInto(Sink.Receiver receiver) {
      throw new AssertionError();
    }

    @Override
    public void readRows(TableRow.Receiver receiver) throws IOException {
      for (List<Object> row : rows) {
        receiver.accept(
            new TableRow(
                schema.key().isEmpty() ? TableRow.Change.INSERT : TableRow.Change.UPSERT,
                "id",
                row.getFirst().toString(),
                row));
      }
    }
  }

  private static final class Rows implements Source.Receiver {
    final List<Object> names = new ArrayList<>();

    @Override
    public void row(RowSchema schema, List<?> values) {
      names.add(values.get(schema.indexOf("first name")));
    }

    @Override
    public void lines(byte[] array, int from, int to) {}

    @Override
    public void message(long offset, Message message) {}

    @Override
    public void context(byte[] context) {}

    @Override
    public long recordsBefore() {
      return 0;
    }
  }
}
