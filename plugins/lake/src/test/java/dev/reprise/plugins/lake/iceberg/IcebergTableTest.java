package dev.reprise.plugins.lake.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.reprise.api.Message;
import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.TableRow;
import dev.reprise.connect.Connectors;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"two", "three"})
  void anImportedFilesInnerListsStayApartOrItIsRefused(String levels) throws IOException {
    var lists = Types.ListType.ofOptional(2, Types.ListType.ofOptional(3, Types.IntegerType.get()));
    write("", rowsOf(ID), List.of());
    table().updateSchema().addColumn("stops", lists).deleteColumn("id").commit();
    String mapping = NameMappingParser.toJson(MappingUtil.create(table().schema()));
    table().updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
    Path file = Path.of("src/test/resources/spark", levels + "-level-lists.parquet");
    var copy = table().io().newOutputFile(table().location() + "/imported.parquet");
    try (var out = copy.create()) {
      Files.copy(file, out);
    }
    table()
        .newAppend()
        .appendFile(
            DataFiles.builder(table().spec())
                .withInputFile(copy.toInputFile())
                .withRecordCount(1)
                .build())
        .commit();

    var rows = new Rows();
    try (Source source = connectors.source("in", url)) {
      Source.Partition only = source.plan().getFirst();
      Source.Reader reader = source.open(only, only.start());
      if (levels.equals("two")) {
        assertThatThrownBy(() -> reader.read(9, rows)).hasMessageContaining("two levels");
      } else {
        var _ = reader.read(9, rows);
        assertThat(rows.all).hasToString("[[[[1], [2, 3]]]]");
      }
    }
  }

  @Test
  void anExpiredSnapshotIsALossUnlessAllOfItWasRead() throws IOException {
    write("", rowsOf(ID), List.of(List.of(1L), List.of(2L)));
    List<Source.Partition> plan;
    List<Source.Cursor> cursors = new ArrayList<>();
    try (Source source = connectors.source("in", url)) {
      plan = source.plan();
      cursors.add(plan.getFirst().start());
      Source.Reader reader = source.open(plan.getFirst(), cursors.getFirst());
      do {
        cursors.add(reader.cursor());
      } while (reader.read(1, new Rows()) != Source.Status.ENDED);
      cursors.add(reader.cursor());
    }
    for (Source.Cursor at : cursors) {
      connectors.checkCursors("in", url, Map.of("0", at), plan);
    }

    table().newAppend().commit();
    table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    connectors.checkCursors("in", url, Map.of("0", cursors.removeLast()), plan);
    for (Source.Cursor at : cursors) {
      assertThatThrownBy(() -> connectors.checkCursors("in", url, Map.of("0", at), plan))
          .hasMessageContaining("no longer has the snapshot");
    }
  }

  /** A known issue: the inner assertion is what should hold, and is expected to fail. */
  @Test
  void anEpochShouldBeKnownAfterMaintenanceThatLeavesNoTraceOfIt() throws IOException {
    write("&table.write.metadata.previous-versions-max=1", rowsOf(ID), List.of(List.of(1L)));
    compactAndExpire();

    try (var sink = (BatchSink) connectors.sink("out", url)) {
      assertThatThrownBy(() ->
              assertThat(sink.lastPublished("p")).isEqualTo(new PublishedEpoch(1, Instant.EPOCH)))
          .hasMessageContaining("can't tell");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void metadataThatTheTableNoLongerListsShowsWhetherItHasAnEpoch(boolean rolledBack)
      throws IOException {
    String keepsFiles = "&table.write.metadata.delete-after-commit.enabled=false";
    write(
        "&table.write.metadata.previous-versions-max=1" + keepsFiles,
        rowsOf(ID),
        List.of(List.of(1L)));
    long first = table().currentSnapshot().snapshotId();
    write("", rowsOf(ID), List.of(List.of(2L)));
    if (rolledBack) {
      table().manageSnapshots().rollbackTo(first).commit();
    }
    compactAndExpire();

    try (var sink = (BatchSink) connectors.sink("out", url)) {
      assertThat(sink.lastPublished("p").epoch()).isEqualTo(rolledBack ? 1 : 2);
    }
  }

  private void compactAndExpire() throws IOException {
    Table table = table();
    var rewrite = table.newRewrite();
    try (var files = table.newScan().planFiles()) {
      for (var task : files) {
        var file = task.file();
        var compacted =
            DataFiles.builder(table.spec()).copy(file).withPath(file.location() + ".parquet");
        rewrite.deleteFile(file).addFile(compacted.build());
      }
    }
    rewrite.commit();
    table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    table().newAppend().commit();
    table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    table().updateProperties().set("analysed", "1").commit();
    table().updateProperties().set("analysed", "2").commit();
  }

  @Test
  void anotherWriterIsRememberedAfterItsSnapshotHasExpired() throws IOException {
    var schema = new RowSchema(List.of(ID), List.of("id"));
    write("", schema, List.of(List.of(1L)));
    table().rewriteManifests().clusterBy(_ -> 0).commit();
    table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    publish(schema, List.of(List.of(2L)));
    assertThat(hasOtherWriters()).isFalse();

    table().newAppend().commit();
    assertThat(hasOtherWriters()).isTrue();
    publish(schema, List.of(List.of(3L)));
    table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    assertThat(hasOtherWriters()).isTrue();
  }

  private boolean hasOtherWriters() throws IOException {
    try (Sink sink = connectors.sink("out", url)) {
      return sink.hasOtherWriters("p");
    }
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

  static Stream<Arguments> keys() {
    return Stream.of(
        arguments(TypeName.UUID, new UUID(1, 1), new UUID(-1, -1)),
        arguments(TypeName.STRING, "\uFFFD".repeat(20), "😀".repeat(20)),
        arguments(TypeName.BYTES, new byte[] {1}, new byte[] {-1}),
        arguments(TypeName.DECIMAL, BigDecimal.ONE, BigDecimal.valueOf(-1)),
        arguments(TypeName.BOOLEAN, true, false),
        arguments(TypeName.TIME, LocalTime.MIN, LocalTime.MAX),
        arguments(TypeName.DATE, LocalDate.of(-5, 1, 1), LocalDate.of(12_000, 1, 1)),
        arguments(
            TypeName.TIMESTAMP,
            LocalDateTime.of(-5, 1, 1, 0, 0),
            LocalDateTime.of(12_000, 1, 1, 0, 0)),
        arguments(TypeName.INSTANT, Instant.ofEpochSecond(-1, 1), Instant.ofEpochSecond(1L << 40)));
  }

  @ParameterizedTest
  @MethodSource("keys")
  void aKeyOfAnyTypeReplacesItsRow(TypeName type, Object one, Object other) throws IOException {
    var schema = new RowSchema(List.of(column("k", type), ID), List.of("k"));
    write("", schema, List.of(List.of(one, 1L), List.of(other, 2L)));
    publish(schema, List.of(List.of(one, 3L), List.of(other, 4L)));
    publish(schema, List.of(List.of(one, 5L)));
    assertThat(idsWhere(Expressions.alwaysTrue())).containsExactlyInAnyOrder(4L, 5L);
    assertThat(read("&columns=id")).containsExactly("[4]", "[5]");
  }

  static Stream<Arguments> partitions() {
    return Stream.concat(
        keys(),
        Stream.of(
            arguments(TypeName.DOUBLE, Double.NaN, Double.NEGATIVE_INFINITY),
            arguments(TypeName.FLOAT, Float.NaN, -0f)));
  }

  @ParameterizedTest
  @MethodSource("partitions")
  void anyValueMayBeAPartition(TypeName type, Object one, Object other) throws IOException {
    write(
        "&partition-by=k",
        rowsOf(column("k", type), column("copy", type)),
        List.of(List.of(one, one), List.of(other, other)));
    assertThat(read("&columns=k")).hasSize(2).isEqualTo(read("&columns=copy"));
  }

  @Test
  void rowsFollowTheirColumnsThroughAnotherEnginesChanges() throws IOException {
    var route =
        new RowSchema.Type(
            TypeName.ROW,
            0,
            0,
            List.of(column("from", TypeName.STRING), column("to", TypeName.STRING)));
    var schema =
        new RowSchema(
            List.of(
                ID,
                column("amount", TypeName.INT),
                column("note", TypeName.INT),
                new Field("route", route, false)),
            List.of("id"));
    write("", schema, List.of(List.of(1L, 10, 0, List.of("a", "b"))));
    table()
        .updateSchema()
        .renameColumn("id", "key")
        .renameColumn("amount", "pence")
        .deleteColumn("note")
        .renameColumn("route.from", "to")
        .renameColumn("route.to", "from")
        .commit();
    publish(schema, List.of(List.of(1L, 20, 0, List.of("c", "d"))));
    assertThat(read("")).containsExactly("[1, 20, [c, d]]");
    assertThatThrownBy(() -> write("", schema, List.of()))
        .hasMessageContaining("'id' is now called 'key'");
  }

  @Test
  void aColumnThatIsDroppedAndAddedAgainGetsItsValues() throws IOException {
    var schema = rowsOf(ID, column("amount", TypeName.INT));
    write("", schema, List.of(List.of(1L, 10)));
    long first = table().currentSnapshot().snapshotId();
    table().manageSnapshots().createTag("2026", first).createBranch("old", first).commit();
    table().updateSchema().deleteColumn("amount").commit();
    table().updateSchema().addColumn("amount", Types.LongType.get()).commit();
    publish(schema, List.of(List.of(2L, 20)));
    assertThat(read("")).containsExactly("[1, null]", "[2, 20]");
    assertThat(read("&snapshot=old")).containsExactly("[1, null]");
    assertThat(read("&snapshot=" + first)).containsExactly("[1, 10]");
    assertThat(read("&snapshot=2026")).containsExactly("[1, 10]");
  }

  @Test
  void aColumnOfNoTypeShiftsNoValue() throws IOException {
    write("&table.format-version=3", rowsOf(ID), List.of());
    table().updateSchema().addColumn("note", Types.UnknownType.get()).commit();
    write(
        "",
        rowsOf(ID, column("payer", TypeName.STRING), column("payee", TypeName.STRING)),
        List.of(List.of(1L, "a", "b")));
    assertThat(read("")).containsExactly("[1, null, a, b]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRollbackTakesEpochsAwayButMaintenanceDoesNot(int version) throws IOException {
    write("&table.format-version=" + version, rowsOf(ID), List.of(List.of(1L)));
    long first = table().currentSnapshot().snapshotId();
    publish(rowsOf(ID), List.of(List.of(2L)));
    try (var sink = (BatchSink) connectors.sink("out", url)) {
      var second = sink.lastPublished("p");
      table().manageSnapshots().rollbackTo(first).commit();
      table().newAppend().commit();
      assertThat(sink.lastPublished("p")).isEqualTo(new PublishedEpoch(1, Instant.EPOCH));
      assertThatThrownBy(() ->
              sink.publishAll(second, List.of(new Sink.Output("p", 3, Instant.EPOCH, List.of()))))
          .hasMessageContaining("rolled back");

      publish(rowsOf(ID), List.of(List.of(3L)));
      table().newAppend().commit();
      table().newAppend().commit();
      table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
      assertThat(sink.lastPublished("p")).isEqualTo(new PublishedEpoch(3, Instant.EPOCH));

      var replacement =
          server
              .catalog
              .buildTable(TableIdentifier.of("shop", "items"), table().schema())
              .replaceTransaction();
      replacement.newAppend().commit();
      replacement.commitTransaction();
      assertThat(sink.lastPublished("p")).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "write.upsert.enabled, true, have no key",
    "write.parquet.compression-codec, brotli, brotli"
  })
  void aPropertyThatCannotBeHonouredIsRefusedAtOnce(String property, String value, String why)
      throws IOException {
    write("", rowsOf(ID), List.of());
    table().updateProperties().set(property, value).commit();
    assertThatThrownBy(() -> write("", rowsOf(ID), List.of())).hasMessageContaining(why);
  }

  @Test
  void anInputMayNameAnyFieldThatTheTableHas() throws IOException {
    var pair = new RowSchema.Type(TypeName.ROW, 0, 0, List.of(ID, column("b", TypeName.INT)));
    write(
        "",
        rowsOf(column("a,b", TypeName.INT), prices(pair)),
        List.of(List.of(1, List.of(List.of(2L, 3)))));
    assertThat(read("&columns=a\\,b,net prices.element.b")).containsExactly("[1, [[3]]]");
    assertThatThrownBy(() -> read("&columns=net prices.element.B"))
        .hasMessageContaining("has no column");
  }

  /** Another writer commits twice, and only its last snapshot is kept. */
  private void expireAfterOthers() {
    table().newAppend().commit();
    table().newAppend().commit();
    table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
  }

  private void loseEarlierMetadata() {
    for (String value : List.of("a", "b")) {
      table()
          .updateProperties()
          .set("write.metadata.previous-versions-max", "1")
          .set("x", value)
          .commit();
    }
  }

  private PublishedEpoch lastPublished() throws IOException {
    try (var sink = (BatchSink) connectors.sink("out", url)) {
      return sink.lastPublished("p");
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void aRollbackShowsAfterItsSnapshotsHaveExpired(int version, boolean traceless)
      throws IOException {
    write("&table.format-version=" + version, rowsOf(ID), List.of(List.of(1L)));
    long first = table().currentSnapshot().snapshotId();
    publish(rowsOf(ID), List.of(List.of(2L)));
    table().manageSnapshots().rollbackTo(first).commit();
    expireAfterOthers();
    if (traceless) {
      loseEarlierMetadata();
      assertThatThrownBy(this::lastPublished).hasMessageContaining("reprise.snapshot.p.out");
      table().updateProperties().remove("reprise.snapshot.p.out").commit();
    }
    assertThat(lastPublished().epoch()).isEqualTo(traceless ? 2 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExpiryMayClearTheIdOfAParent(boolean traceless) throws IOException {
    write("", rowsOf(ID), List.of(List.of(1L)));
    if (!traceless) {
      table().newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    }
    expireAfterOthers();
    if (traceless) {
      loseEarlierMetadata();
    }
    Path metadata =
        Path.of(
            ((BaseTable) table())
                .operations()
                .current()
                .metadataFileLocation()
                .replaceFirst("^file:", ""));
    Files.writeString(
        metadata, Files.readString(metadata).replaceAll("\"parent-snapshot-id\" *: *\\d+,", ""));
    assertThat(table().currentSnapshot().parentId()).isNull();
    assertThat(lastPublished()).isEqualTo(new PublishedEpoch(1, Instant.EPOCH));
  }

  /** Either its files are left, or the output looked while the table still had the history. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void anEpochOutlastsItsSnapshotAndTheTablesEarlierMetadata(int version, boolean watched)
      throws IOException {
    write("&table.format-version=" + version, rowsOf(ID), List.of(List.of(1L)));
    if (watched) {
      table().newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    }
    for (int round = 0; round < 2; round++) {
      expireAfterOthers();
      if (watched) {
        assertThat(lastPublished().epoch()).isEqualTo(1);
      }
      loseEarlierMetadata();
    }
    assertThat(lastPublished().epoch()).isEqualTo(1);
    publish(rowsOf(ID), List.of(List.of(2L)));
    assertThat(read("")).hasSize(watched ? 1 : 2);
  }

  /** The upgrade that is being checked may yet be refused, and the pipeline then runs on. */
  @Test
  void aCheckNeverSendsTheRunningVersionsValuesToAnotherColumn() throws IOException {
    var schema = rowsOf(ID, column("amount", TypeName.INT));
    write("", schema, List.of());
    table().updateSchema().renameColumn("amount", "pence").commit();
    table().updateSchema().makeColumnOptional("pence").commit();
    table().updateSchema().addColumn("amount", Types.IntegerType.get()).commit();
    Throwable refusal = catchThrowable(() -> write("", schema, List.of()));
    publish(schema, List.of(List.of(1L, 10)));
    assertThat(read("")).containsExactly("[1, 10, null]");

    table().updateProperties().remove(refusal.getMessage().replaceFirst(".* ", "")).commit();
    write("", schema, List.of(List.of(2L, 20)));
    assertThat(read("")).containsExactly("[1, 10, null]", "[2, null, 20]");
  }

  @Test
  void aMapsKeysMayBeNamedAsFields() throws IOException {
    var map =
        new RowSchema.Type(
            TypeName.MAP,
            0,
            0,
            List.of(column("key", TypeName.STRING), column("value", TypeName.INT)));
    write("", rowsOf(ID, new Field("sizes", map, false)), List.of(List.of(1L, Map.of("width", 3))));
    assertThat(read("&columns=sizes.width,sizes.key")).containsExactly("[{width=3}]");
  }

  private static RowSchema rowsOf(Field... columns) {
    return new RowSchema(List.of(columns), List.of());
  }

  private List<String> read(String options) throws IOException {
    var rows = new Rows();
    try (Source source = connectors.source("in", url + options)) {
      for (Source.Partition partition : source.plan()) {
        Source.Reader reader = source.open(partition, partition.start());
        while (reader.read(100, rows) != Source.Status.ENDED) {}
      }
    }
    return rows.all.stream().map(it -> Arrays.deepToString(it.toArray())).sorted().toList();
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
    }
    publish(schema, rows);
  }

  /** As a pipeline does that runs on, with no upgrade. */
  private void publish(RowSchema schema, List<List<Object>> rows) throws IOException {
    try (Sink sink = connectors.sink("out", url)) {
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
    final List<List<?>> all = new ArrayList<>();
    final List<Object> names = new ArrayList<>();

    @Override
    public void row(RowSchema schema, List<?> values) {
      all.add(values);
      if (schema.indexOf("first name") >= 0) {
        names.add(values.get(schema.indexOf("first name")));
      }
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
