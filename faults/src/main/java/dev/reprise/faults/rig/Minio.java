package dev.reprise.faults.rig;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** A MinIO server on loopback, with one bucket. */
public final class Minio implements AutoCloseable {
  private static final String KEY = "reprise-faults";
  private static final String SECRET = "reprise-faults-secret";
  private static final String BUCKET = "reprise";

  /** What a process needs in its environment to use the server. */
  public static final Map<String, String> CLIENT_ENVIRONMENT =
      Map.of(
          "AWS_ACCESS_KEY_ID",
          KEY,
          "AWS_SECRET_ACCESS_KEY",
          SECRET,
          "AWS_REGION",
          "us-east-1",
          "AWS_EC2_METADATA_DISABLED",
          "true");

  private final Process server;
  private final InetSocketAddress address;

  /** Starts {@code program} on the folder {@code data}, and lets this JVM's clients use it. */
  public Minio(String program, Path data, Path log) throws IOException, InterruptedException {
    System.setProperty("aws.accessKeyId", KEY);
    System.setProperty("aws.secretAccessKey", SECRET);
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.disableEc2Metadata", "true");
    // MinIO takes a top-level folder for a bucket.
    Files.createDirectories(data.resolve(BUCKET));
    address = new InetSocketAddress(InetAddress.getLoopbackAddress(), Machine.freePort());
    var builder =
        new ProcessBuilder(
                program, "server", data.toString(), "--address", "127.0.0.1:" + address.getPort())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", KEY,
                "MINIO_ROOT_PASSWORD", SECRET,
                "MINIO_UPDATE", "off",
                "MINIO_CALLHOME_ENABLE", "off",
                "MINIO_BROWSER", "off"));
    server = builder.start();
    if (!Wait.until(Duration.ofSeconds(60), this::ready)) {
      close();
      throw new IOException("MinIO did not start; see " + log);
    }
  }

  public InetSocketAddress address() {
    return address;
  }

  /** The URL of a folder of the bucket, reached at the server itself or at a proxy. */
  public static String url(InetSocketAddress endpoint, String folder) {
    return "s3://%s/%s?endpoint=http://%s:%d"
        .formatted(BUCKET, folder, endpoint.getAddress().getHostAddress(), endpoint.getPort());
  }

  private boolean ready() {
    try {
      var health = URI.create("http://127.0.0.1:" + address.getPort() + "/minio/health/cluster");
      return ((HttpURLConnection) health.toURL().openConnection()).getResponseCode() == 200;
    } catch (IOException notYet) {
      return false;
    }
  }

  @Override
  public void close() {
    server.destroyForcibly().onExit().join();
  }
}
