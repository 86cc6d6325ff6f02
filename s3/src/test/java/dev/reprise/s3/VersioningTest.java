package dev.reprise.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.fixtures.Minio;
import dev.reprise.fixtures.NeedsMinio;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.ShardedStore;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

@NeedsMinio
class VersioningTest {
  @Test
  void aBucketKeepsVersionsOnceVersioningHasBeenOn(@TempDir Path dir) throws Exception {
    try (Minio minio = Minio.start(dir);
        Store store = Stores.open(minio.url("store"));
        Store several =
            new ShardedStore(
                "several", 2, i -> i == 0 ? new MemoryStore() : Stores.open(minio.url("shard")))) {
      assertThat(store.keepsVersions()).isFalse();
      assertThat(several.keepsVersions()).isFalse();
      for (String status : List.of("Enabled", "Suspended")) {
        setVersioning(minio, status);
        assertThat(store.keepsVersions()).as(status).isTrue();
        assertThat(several.keepsVersions()).as(status).isTrue();
      }
      assertThat(store.list("", "")).isEmpty();
    }
  }

  static void setVersioning(Minio minio, String status) {
    try (var s3 =
        S3Client.builder()
            .endpointOverride(URI.create("http://127.0.0.1:" + minio.port()))
            .region(Region.US_EAST_1)
            .forcePathStyle(true)
            .build()) {
      s3.putBucketVersioning(
          request -> request.bucket(Minio.BUCKET).versioningConfiguration(it -> it.status(status)));
    }
  }
}
