package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.bench.referee.Generator;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.fixtures.Minio;
import dev.reprise.fixtures.NeedsMinio;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.model.Credentials;

@NeedsMinio
class BucketAccessIT {
  @TempDir Path dir;

  @Test
  void aReaderOfOneEncryptedPipelineCanReplayItAndDoNothingElse() throws Exception {
    String key = "MINIO_KMS_SECRET_KEY=key:" + Base64.getEncoder().encodeToString(new byte[32]);
    try (Minio minio = Minio.start(dir.resolve("minio"), "env", key)) {
      String encrypted = "&sse=aws:kms&sse-kms-id=key";
      String store = minio.url("store") + encrypted;
      var environment = new HashMap<>(Minio.environment());
      environment.put("REPRISE_STORE", store);
      Shell owner = new Shell(dir).with(environment);
      Generator.generate(dir.resolve("scans"), "--scans", "20000");
      try {
        owner.ok("cluster", "up", "--dir", "cluster", "--nodes", 1, "--store", store);
        owner.ok(submit("eta", minio.url("out") + encrypted));
        owner.ok(submit("eta-2", minio.url("out") + encrypted));
        URI endpoint = URI.create("http://127.0.0.1:" + minio.port());
        assertEverythingIsEncrypted(endpoint);

        Shell reader = new Shell(dir).with(readerOfEta(endpoint, store));
        String id =
            reader
                .ok("find", "eta", "--match", "\"eta\"", "--limit", 1, "--json")
                .json()
                .getFirst()
                .get("id")
                .asText();
        reader.ok("captures", "eta");
        reader.ok("fetch", "eta", "--output", id, "-o", "bundle");
        reader.ok("replay", "bundle");
        reader.ok("audit", "eta");

        for (Shell.Result refused :
            new Shell.Result[] {
              reader.run("find", "eta-2", "--match", "eta"),
              reader.run("fetch", "eta-2", "--output", id, "-o", "other"),
              reader.run("cancel", "eta"),
              reader.run("console", "--metrics-token"),
              reader.run(submit("third", minio.url("out")))
            }) {
          assertThat(refused.code()).isIn(Exit.FAILED, Exit.CANNOT_VERIFY);
          assertThat(refused.out()).isEmpty();
          assertThat(refused.err()).containsPattern("(?i)access");
        }
        assertThat(owner.ok("status").out()).doesNotContain("third");
        assertPurgeRefusesVersioning(owner, endpoint);
      } finally {
        owner.run("cluster", "down", "--dir", "cluster");
      }
    }
  }

  private static Object[] submit(String name, String out) {
    return new Object[] {
      "submit",
      Shell.PARCEL_ETA,
      "--name",
      name,
      "--parallelism",
      1,
      "--wait",
      "--in",
      "scans=scans",
      "--out",
      "estimates=" + out,
      "--out",
      "stalled=stalled",
      "--out",
      "lanes=lanes"
    };
  }

  private static void assertPurgeRefusesVersioning(Shell owner, URI endpoint) throws Exception {
    owner.ok("purge", "eta-2", "--from", "1h ago", "--to", "now");
    try (var s3 = client(endpoint)) {
      s3.putBucketVersioning(request ->
          request.bucket(Minio.BUCKET).versioningConfiguration(it -> it.status("Enabled")));
    }
    assertThat(
            owner
                .run("purge", "eta", "--from", "1h ago", "--to", "now")
                .exitedWith(Exit.USAGE)
                .err())
        .contains("versioning", "--leave-versions", "pipelines/eta/");
    assertThat(owner.ok("captures", "eta").out()).contains("listed");
    owner.ok("purge", "eta", "--from", "1h ago", "--to", "now", "--leave-versions");
    assertThat(owner.ok("captures", "eta").out()).doesNotContain("listed");
  }

  private static S3Client client(URI endpoint) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .region(Region.US_EAST_1)
        .forcePathStyle(true)
        .build();
  }

  /**
   * The node collects garbage meanwhile. Any object in the clear fails at once, and the check is
   * over only when it has seen every object of one listing.
   */
  private static void assertEverythingIsEncrypted(URI endpoint) throws Exception {
    try (var s3 = client(endpoint)) {
      Outputs.eventually(
          "a listing whose objects all stay",
          () -> {
            var objects = s3.listObjectsV2(list -> list.bucket(Minio.BUCKET)).contents();
            assertThat(objects).anyMatch(it -> it.key().startsWith("out/") && it.size() > 1 << 20);
            boolean whole = true;
            for (var object : objects) {
              try {
                var head = s3.headObject(it -> it.bucket(Minio.BUCKET).key(object.key()));
                assertThat(head.serverSideEncryptionAsString())
                    .as(object.key())
                    .isEqualTo("aws:kms");
              } catch (NoSuchKeyException _) {
                whole = false;
              }
            }
            return whole;
          });
    }
  }

  /** Temporary credentials under the shipped policy, which a profile gets from a process. */
  private Map<String, String> readerOfEta(URI endpoint, String store) throws Exception {
    String policy =
        Files.readString(Shell.REPOSITORY.resolve("deploy/reader-policy.json"))
            .replace("BUCKET", Minio.BUCKET)
            .replace("PREFIX", "store")
            .replace("PIPELINE", "eta");
    Credentials granted;
    try (var sts =
        StsClient.builder().endpointOverride(endpoint).region(Region.US_EAST_1).build()) {
      granted = sts.assumeRole(role -> role.policy(policy)).credentials();
    }
    Files.writeString(
        dir.resolve("granted.json"),
        """
        {"Version":1,"AccessKeyId":"%s","SecretAccessKey":"%s","SessionToken":"%s"}
        """
            .formatted(granted.accessKeyId(), granted.secretAccessKey(), granted.sessionToken()));
    Files.writeString(
        dir.resolve("config"), "[profile reader]\ncredential_process = cat granted.json\n");
    return Map.of(
        "REPRISE_STORE", store,
        "AWS_CONFIG_FILE", "config",
        "AWS_PROFILE", "reader",
        "AWS_ACCESS_KEY_ID", "",
        "AWS_EC2_METADATA_DISABLED", "true");
  }
}
