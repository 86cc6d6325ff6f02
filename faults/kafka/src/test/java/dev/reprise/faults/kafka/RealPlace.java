package dev.reprise.faults.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.fixtures.Minio;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A place on a real server, for the items that {@link Pipelines} copies. */
sealed interface RealPlace {
  enum Kind {
    FOLDER,
    FOLDER_ON_S3,
    ROLLING,
    ROLLING_ON_S3,
    KAFKA,
    POSTGRES,
    ICEBERG
  }

  record Servers(Rig rig, PostgresServer postgres, Minio minio, Path dir) {
    RealPlace make(Kind kind, String name) throws Exception {
      return switch (kind) {
        case FOLDER, ROLLING -> new Folder(dir + "/" + name, kind == Kind.ROLLING);
        case FOLDER_ON_S3, ROLLING_ON_S3 -> new Folder(minio.url(name), kind == Kind.ROLLING_ON_S3);
        case KAFKA -> {
          rig.kafka.create(name, 1);
          yield new Topic(rig, name);
        }
        case POSTGRES -> {
          postgres.sql("CREATE TABLE " + name + " (n int8)");
          yield new Table(postgres, name);
        }
        case ICEBERG -> new Lake(this, name);
      };
    }
  }

  String url();

  /** A URL that leads here too, but has another option. */
  String otherUrl();

  /** The items that a reader sees, as JSON. */
  List<String> read() throws Exception;

  /** Makes it as it was before its first record, as a restore there does. */
  void loseAll() throws Exception;

  record Folder(String folder, boolean rolls) implements RealPlace {
    @Override
    public String url() {
      return rolls ? with("roll=0s") : folder;
    }

    @Override
    public String otherUrl() {
      return with("roll=0s&file-size=1m");
    }

    private String with(String options) {
      return folder + (folder.contains("?") ? "&" : "?") + options;
    }

    @Override
    public List<String> read() throws IOException {
      return read(false);
    }

    List<String> read(boolean takes) throws IOException {
      List<String> lines = new ArrayList<>();
      try (Store store = Stores.open(folder)) {
        for (Store.Listed file : store.list("", "")) {
          if (!file.name().startsWith(".")) {
            new String(store.read(file.name()), UTF_8).lines().forEach(lines::add);
            if (takes) {
              store.delete(file.name());
            }
          }
        }
      }
      return lines;
    }

    @Override
    public void loseAll() throws IOException {
      try (Store store = Stores.open(folder)) {
        for (String prefix : List.of("", ".reprise/")) {
          for (Store.Listed file : store.list(prefix, "")) {
            store.delete(file.name());
          }
        }
      }
    }
  }

  record Topic(Rig rig, String name) implements RealPlace {
    @Override
    public String url() {
      return rig.broker.url(name);
    }

    @Override
    public String otherUrl() {
      return url() + "?request.timeout.ms=60000";
    }

    @Override
    public List<String> read() {
      return rig.values(name);
    }

    @Override
    public void loseAll() {
      throw new UnsupportedOperationException("a topic lets records go by design");
    }
  }

  record Table(PostgresServer server, String name) implements RealPlace {
    @Override
    public String url() {
      return "postgres://127.0.0.1:%d/postgres/%s?user=postgres".formatted(server.port(), name);
    }

    @Override
    public String otherUrl() {
      return url().replace("127.0.0.1", "localhost") + "&refused=stop";
    }

    @Override
    public List<String> read() throws IOException {
      return server.sql("SELECT row_to_json(t) FROM " + name + " t");
    }

    @Override
    public void loseAll() throws IOException {
      server.sql("TRUNCATE reprise_epochs, " + name);
    }
  }

  record Lake(Servers servers, String name) implements RealPlace {
    private String table() {
      return "iceberg://db.%s?uri=jdbc:postgresql://127.0.0.1:%d/postgres&jdbc.user=postgres&warehouse=%s/warehouse"
          .formatted(name, servers.postgres.port(), servers.dir);
    }

    @Override
    public String url() {
      return table() + "&roll=0s";
    }

    @Override
    public String otherUrl() {
      return table() + "&roll=1s";
    }

    /** Iceberg's library is only in the plug-in, so a pipeline reads the table. */
    @Override
    public List<String> read() throws IOException {
      String reader = "read-" + UUID.randomUUID();
      var copy = new Folder(servers.dir + "/" + reader, false);
      servers.rig.submit(reader, "copy", table(), copy.url(), Duration.ofSeconds(1));
      servers.rig.client.await(reader);
      return copy.read();
    }

    @Override
    public void loseAll() throws IOException {
      Path folder = servers.dir.resolve("warehouse/db/" + name + "/metadata");
      try (Store metadata = Stores.open(folder.toString())) {
        servers.postgres.sql(
            "UPDATE iceberg_tables SET metadata_location = '%s/%s' WHERE table_name = '%s'"
                .formatted(folder, metadata.list("00000-", "").getFirst().name(), name));
      }
    }
  }
}
