package dev.reprise.plugins.lake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.fixtures.Minio;
import dev.reprise.fixtures.NeedsMinio;
import dev.reprise.fixtures.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

class TypesIT {
  private static final Path RESOURCES = Path.of("src/test/resources").toAbsolutePath();

  @Test
  @NeedsMinio
  @EnabledIf(PostgresServer.INSTALLED)
  void everyTypeComesBackFromPartitionedFoldersAndATable(@TempDir Path dir) throws Exception {
    Files.copy(
        RESOURCES.resolve("every-type.jsonl"),
        Files.createDirectory(dir.resolve("given")).resolve("rows.jsonl"));
    List<String> printed;
    try (var minio = Minio.start(Files.createDirectory(dir.resolve("minio")));
        var postgres = PostgresServer.start()) {
      String script =
          """
          CREATE TABLE files PARTITIONED BY (`day`, region) WITH ('path' = 'files', 'format' = 'parquet') LIKE given;
          CREATE TABLE texts PARTITIONED BY (`day`, region) WITH ('path' = '%s') LIKE given;
          CREATE TABLE lake (PRIMARY KEY (id) NOT ENFORCED) WITH (
            'connector' = 'iceberg', 'uri' = 'jdbc:postgresql://127.0.0.1:%d/postgres', 'jdbc.user' = 'postgres',
            'warehouse' = 's3://%s/warehouse', 's3.endpoint' = 'http://127.0.0.1:%d', 's3.path-style-access' = 'true',
            'client.region' = 'us-east-1'
          ) LIKE given (EXCLUDING OPTIONS);
          EXECUTE STATEMENT SET BEGIN
            INSERT INTO files SELECT * FROM given;
            INSERT INTO texts SELECT * FROM given;
            INSERT INTO lake SELECT * FROM given UNION ALL SELECT * FROM given;
          END;
          SELECT * FROM given UNION ALL SELECT * FROM files UNION ALL SELECT * FROM texts UNION ALL SELECT * FROM lake
          """
              .formatted(minio.url("texts"), postgres.port(), Minio.BUCKET, minio.port());
      printed = new Command(dir).ok("sql", RESOURCES + "/every-type.sql", "--final", "-e", script);
    }

    assertThat(printed).hasSize(12);
    assertThat(printed.stream().distinct())
        .containsExactly(printed.get(0), printed.get(4), printed.get(8));
    assertThat(
            DuckDb.run(
                "SELECT COLUMNS(* EXCLUDE sent)::VARCHAR, epoch_ms(sent) FROM '%s/files/day=2027*/*/*.parquet' ORDER BY id"
                    .formatted(dir)))
        .containsExactly(
            "1|-7|true|0.1|-12.50|-12345678901234567890.1234|Zoë \"Z\"|\\x00\\x01\\xFF|1969-12-31"
                + " 23:59:59.999999|[a, NULL]|{x=1, y=NULL}|[{'depot': LDS, 'stops': [1, 2]}, NULL,"
                + " {'depot': NULL, 'stops': []}]|2027-01-31|../north: 100%|1801364400125",
            "2|null|null|null|null|null|null|null|null|[]|{}|[]|2027-02-01|süd|null");
  }

  @Test
  void aPartitionsValueComesBackAsItWasWritten(@TempDir Path dir) throws Exception {
    List<String> values =
        List.of(
            "null",
            "\"\"",
            "\" \"",
            "\"null\"",
            "\"__HIVE_DEFAULT_PARTITION__\"",
            "\"%5F_HIVE_DEFAULT_PARTITION__\"");
    List<String> rows = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (String a : values) {
      for (String b : values) {
        expected.addAll(Collections.nCopies(3, "[%d, %s, %s]".formatted(rows.size(), a, b)));
        rows.add("{\"id\":%d,\"a\":%s,\"b\":%s}".formatted(rows.size(), a, b));
      }
    }
    Files.write(Files.createDirectory(dir.resolve("given")).resolve("rows.jsonl"), rows);
    String script =
        """
        CREATE TABLE given (id INT, a STRING, b STRING) WITH ('connector' = 'filesystem', 'path' = 'given', 'format' = 'json');
        CREATE TABLE p PARTITIONED BY (a, b) WITH ('path' = 'p', 'format' = 'parquet') LIKE given;
        CREATE TABLE c PARTITIONED BY (a, b) WITH ('path' = 'c', 'format' = 'csv') LIKE given;
        CREATE TABLE j PARTITIONED BY (a, b) WITH ('path' = 'j') LIKE given;
        EXECUTE STATEMENT SET BEGIN
          INSERT INTO p SELECT * FROM given;
          INSERT INTO c SELECT * FROM given;
          INSERT INTO j SELECT * FROM given;
        END;
        SELECT id, '"' || a || '"', '"' || b || '"' FROM (SELECT * FROM p UNION ALL SELECT * FROM c UNION ALL SELECT * FROM j)
        """;

    assertThat(new Command(dir).ok("sql", "--final", "-e", script))
        .containsExactlyInAnyOrderElementsOf(expected);
  }
}
