package dev.reprise.plugins.lake.iceberg;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.junit.connectors.SinkKit;
import dev.reprise.junit.connectors.SinkKit.Item;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Iceberg's own reader judges the table through kills, zombies and a restore. */
@Tag("slow")
class IcebergSinkTest {
  private RestCatalogServer server;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    server = new RestCatalogServer(dir, Map.of());
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rest", "jdbc"})
  void appendsEachRowOnce(String catalog) throws Exception {
    create(catalog, List.of());
    SinkKit.assertAppendsOnce(
        () -> sink(catalog, UpsertWriter.MOST_BYTES), this::rows, catalog.hashCode());
  }

  @ParameterizedTest
  @CsvSource({"rest, 1000000", "jdbc, 2000"})
  void keepsEachKeysLastRowHoweverManySnapshotsThatTakes(String catalog, long bytes)
      throws Exception {
    create(catalog, List.of("item"));
    SinkKit.assertKeepsLastRows(() -> sink(catalog, bytes), this::rows, bytes);
  }

  @Test
  void timesThatAColumnCutsToOneNameOneRow() throws IOException {
    var schema =
        new RowSchema(
            List.of(
                new RowSchema.Field("item", RowSchema.Type.of(RowSchema.TypeName.INSTANT), false)),
            List.of("item"));
    List<TableRow> rows = new ArrayList<>();
    for (int nanos : List.of(1_000, 1_999, 2_000)) {
      rows.add(
          new TableRow(
              TableRow.Change.DELETE, "", "" + nanos, List.of(Instant.ofEpochSecond(0, nanos))));
    }
    try (Sink sink = sink("rest", 0)) {
      sink.check(schema);
      var keys = requireNonNull(sink.storedKeys(schema, rows));
      assertThat(keys.get(1)).isEqualTo(keys.get(0)).isNotEqualTo(keys.get(2));
    }
  }

  private void create(String catalog, List<String> key) throws IOException {
    var number = RowSchema.Type.of(RowSchema.TypeName.LONG);
    try (Sink sink = sink(catalog, 0)) {
      sink.check(
          new RowSchema(
              List.of(
                  new RowSchema.Field("item", number, false),
                  new RowSchema.Field("amount", number, false)),
              key));
    }
  }

  private Sink sink(String catalog, long upsertBytes) {
    Map<String, String> options = new HashMap<>(Map.of("partition-by", "bucket(2,item)"));
    for (String option : server.options(catalog).split("&", -1)) {
      options.put(option.split("=", 2)[0], option.split("=", 2)[1]);
    }
    var sink =
        (IcebergSink) new IcebergConnector().sink(new Address("shop.items", options, "p", "out"));
    sink.upsertBytes = upsertBytes;
    return sink;
  }

  private List<Item> rows() throws IOException {
    List<Item> items = new ArrayList<>();
    try (var rows =
        IcebergGenerics.read(server.catalog.loadTable(TableIdentifier.of("shop", "items")))
            .build()) {
      rows.forEach(
          it -> items.add(new Item((long) it.getField("item"), (long) it.getField("amount"))));
    }
    return items;
  }
}
