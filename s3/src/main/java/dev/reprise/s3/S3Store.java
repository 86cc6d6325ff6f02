package dev.reprise.s3;

import dev.reprise.store.Checked;
import dev.reprise.store.Content;
import dev.reprise.store.Damaged;
import dev.reprise.store.Deferring;
import dev.reprise.store.ObjectNames;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A store under a prefix of an S3 bucket. The server checks every write against its CRC32C. */
final class S3Store implements Deferring {
  /** How long the server may stay silent before a try fails. */
  static final Duration PATIENCE = Duration.ofSeconds(20);

  /** A smaller body is not worth a connection of its own. */
  static final int ZERO_COPY_BYTES = 256 << 10;

  private static final int READ_BYTES = 128 << 10;
  private static final int CREATE_TRIES = 10;
  private static final int FORBIDDEN = 403;
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int INSUFFICIENT_STORAGE = 507;

  /** A node opens a store for each output and server, and a pool has a thread of its own. */
  private static final Map<Duration, SdkHttpClient> POOLS = new ConcurrentHashMap<>();

  /** Likewise: each client would start five threads to time its requests. */
  private static final ScheduledThreadPoolExecutor TIMEOUTS =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform()
              .daemon()
              .inheritInheritableThreadLocals(false)
              .name("s3-timeouts")
              .factory());

  static {
    TIMEOUTS.setRemoveOnCancelPolicy(true);
  }

  private interface BodyReader<T> {
    T read(GetObjectResponse response, InputStream body) throws IOException;
  }

  private final S3Url url;
  private final Duration patience;
  private final S3Client client;
  private final String server;
  private final DefaultCredentialsProvider credentials =
      DefaultCredentialsProvider.builder().build();
  private final @Nullable PlainHttp plainHttp;
  private @Nullable Boolean checksBodies;

  /** Until a write has shown otherwise, a reader may need the SDK's proxy. */
  private volatile boolean reachedDirectly;

  S3Store(S3Url url, Duration patience) {
    this.url = url;
    this.patience = patience;
    var builder =
        S3Client.builder()
            .credentialsProvider(credentials)
            .httpClient(POOLS.computeIfAbsent(patience, S3Store::pool))
            .overrideConfiguration(sdk -> sdk.scheduledExecutorService(TIMEOUTS))
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    if (url.endpoint() != null) {
      builder.endpointOverride(url.endpoint()).forcePathStyle(true).region(endpointRegion());
    } else if (url.region() != null) {
      builder.region(Region.of(url.region()));
    }
    URI endpoint = url.endpoint();
    plainHttp =
        endpoint != null
                && "http".equals(endpoint.getScheme())
                && url.sse() == null
                && PlainHttp.AVAILABLE
            ? new PlainHttp(endpoint, url.bucket(), endpointRegion(), credentials, patience)
            : null;
    try {
      client = builder.build();
    } catch (SdkException e) {
      throw new IllegalArgumentException(
          "can't open %s; set AWS_REGION or add ?region=NAME (%s)".formatted(url, e.getMessage()),
          e);
    }
    server =
        String.valueOf(endpoint != null ? endpoint : client.serviceClientConfiguration().region());
  }

  private static SdkHttpClient pool(Duration patience) {
    return TlsUploads.over(
        Apache5HttpClient.builder()
            .maxConnections(4096)
            .connectionTimeout(patience.dividedBy(4))
            .socketTimeout(patience)
            .expectContinueEnabled(false)
            .build(),
        patience);
  }

  @Override
  public String url() {
    return url.toString();
  }

  @Override
  public void put(String name, ByteBuffer... content) throws IOException {
    put(Checked.describe(name, content), content);
  }

  @Override
  public void put(StoredObject object, ByteBuffer... content) throws IOException {
    try {
      PlainHttp direct = plainHttpFor(object.length());
      if (direct != null) {
        direct.put(key(object.name()), Map.of(), base64(object.crc32c()), content);
        reachedDirectly = true;
      } else {
        sendAgainIfDenied(object, content);
      }
    } catch (SdkException e) {
      throw failure(object.name(), e);
    }
  }

  /** MinIO can deny a write that races with the deletion of its folder's last object. */
  private void sendAgainIfDenied(StoredObject object, ByteBuffer... content) throws IOException {
    try {
      send(putRequest(object), content);
    } catch (SdkException e) {
      if (status(e) != FORBIDDEN) {
        throw e;
      }
      send(putRequest(object), content);
    }
  }

  /** The way to send a body without copying it, if that is safe and worth it. */
  @Nullable PlainHttp plainHttpFor(long bytes) {
    return plainHttp != null && worthAConnection(bytes) && checksBodies() ? plainHttp : null;
  }

  /** Native calls would hold a virtual thread's carrier. */
  static boolean worthAConnection(long bytes) {
    return bytes >= ZERO_COPY_BYTES && !Thread.currentThread().isVirtual();
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    var bytes = ByteBuffer.wrap(content);
    var request = putRequest(Checked.describe(name, bytes)).ifNoneMatch("*");
    for (int tries = 1; ; tries++) {
      try {
        send(request, bytes);
        return true;
      } catch (SdkException e) {
        if (status(e) == PRECONDITION_FAILED) {
          // The object may be our own, if the SDK retried after a lost reply.
          return Arrays.equals(read(name), content);
        }
        // A conflict means that a rival write was under way, which may yet have failed.
        if (status(e) != CONFLICT || tries == CREATE_TRIES) {
          throw failure(name, e);
        }
      }
      try {
        Thread.sleep(ThreadLocalRandom.current().nextLong(20L * tries));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while creating " + name);
      }
    }
  }

  @Override
  public byte[] read(String name) throws IOException {
    return call(name, () -> get(getRequest(name).build(), (_, body) -> body.readAllBytes()));
  }

  @Override
  public int read(String name, long offset, ByteBuffer into) throws IOException {
    boolean whole = offset == 0 && into.isDirect() && !into.isReadOnly();
    if (plainHttp != null && reachedDirectly && whole && worthAConnection(into.remaining())) {
      int count = call(name, () -> plainHttp.get(key(name), into));
      if (count >= 0) {
        into.position(into.position() + count);
        return count;
      }
    }
    long last = offset + Math.max(into.remaining(), 1) - 1;
    GetObjectRequest request = getRequest(name).range("bytes=" + offset + "-" + last).build();
    try {
      int count = get(request, (response, body) -> fill(into.slice(), offset, response, body));
      into.position(into.position() + count);
      return count;
    } catch (SdkException e) {
      if (status(e) == RANGE_NOT_SATISFIABLE) {
        return 0;
      }
      throw failure(name, e);
    }
  }

  @Override
  public String version(String name) throws IOException {
    return head(name).eTag();
  }

  @Override
  public long modifiedMillis(String name) throws IOException {
    return head(name).lastModified().toEpochMilli();
  }

  private HeadObjectResponse head(String name) throws IOException {
    return call(name, () -> client.headObject(r -> r.bucket(url.bucket()).key(key(name))));
  }

  @Override
  public List<Listed> list(String prefix, String startAfter) throws IOException {
    var request = listRequest(prefix);
    // Not every server takes a start that lies outside the prefix.
    if (!startAfter.isEmpty() && startAfter.startsWith(prefix)) {
      request.startAfter(url.prefix() + startAfter);
    }
    List<S3Object> objects =
        call(
            prefix,
            () -> client.listObjectsV2Paginator(request.build()).contents().stream().toList());
    List<Listed> found = new ArrayList<>();
    for (S3Object object : objects) {
      String name = object.key().substring(url.prefix().length());
      // Consoles mark a folder with an empty object whose key ends in a slash.
      if (!object.key().endsWith("/") && name.compareTo(startAfter) > 0) {
        found.add(new Listed(name, object.size()));
      }
    }
    found.sort(Comparator.comparing(Listed::name));
    return found;
  }

  @Override
  public List<String> folders(String folder) throws IOException {
    ListObjectsV2Request request = listRequest(ObjectNames.inside(folder)).delimiter("/").build();
    int start = request.prefix().length();
    return call(
        folder,
        () ->
            client.listObjectsV2Paginator(request).commonPrefixes().stream()
                .map(common -> common.prefix().substring(start, common.prefix().length() - 1))
                .sorted()
                .toList());
  }

  @Override
  public void delete(String name) throws IOException {
    call(name, () -> client.deleteObject(request -> request.bucket(url.bucket()).key(key(name))));
  }

  @Override
  public boolean keepsVersions() throws IOException {
    var empty = new StoredObject(".reprise-probe-" + UUID.randomUUID(), 0, 0);
    return call(
        empty.name(), () -> VersioningProbe.keepsVersions(client, putRequest(empty).build()));
  }

  @Override
  public void copy(Store source, StoredObject original, String name) throws IOException {
    if (source.holder(original.name()) instanceof S3Store other && sharesServerWith(other)) {
      other.check(original);
      call(
          name,
          () ->
              confirmed(
                  client
                      .copyObject(request ->
                          request
                              .sourceBucket(other.url.bucket())
                              .sourceKey(other.key(original.name()))
                              .destinationBucket(url.bucket())
                              .destinationKey(key(name))
                              .serverSideEncryption(url.sse())
                              .ssekmsKeyId(url.sseKey()))
                      .copyObjectResult()));
    } else {
      Checked.copy(source, original, this, name);
    }
  }

  @Override
  public String defer(String name, Content content) throws IOException {
    try {
      return upload(name).upload(content);
    } catch (SdkException e) {
      throw failure(name, e);
    }
  }

  @Override
  public boolean redeem(String name, String ticket) throws IOException {
    return call(name, () -> upload(name).complete(ticket));
  }

  @Override
  public void discard(String name) throws IOException {
    call(name, () -> upload(name).abortAll());
  }

  @Override
  public void discard(String name, String ticket) throws IOException {
    call(name, () -> upload(name).abort(ticket));
  }

  @Override
  public boolean holds(String name, String ticket) throws IOException {
    return call(name, () -> upload(name).isOpen(ticket));
  }

  private DeferredUpload upload(String name) {
    return new DeferredUpload(this, client, url, key(name));
  }

  /** Amazon's private endpoints refuse a copy from another region. */
  @Override
  public String server() {
    return server;
  }

  String bucket() {
    return url.bucket();
  }

  @Override
  public void close() {
    client.close();
    credentials.close();
  }

  /** Checks an object against the length and checksum that the server holds for it. */
  void check(StoredObject object) throws IOException {
    String name = object.name();
    HeadObjectResponse head =
        call(
            name,
            () ->
                client.headObject(
                    r -> r.bucket(url.bucket()).key(key(name)).checksumMode(ChecksumMode.ENABLED)));
    Checked.checkLength(object, head.contentLength());
    if (head.checksumCRC32C() != null && !head.checksumCRC32C().equals(base64(object.crc32c()))) {
      throw new Damaged(name + " is damaged: its checksum is not the one that was written");
    }
  }

  String key(String name) {
    return url.prefix() + ObjectNames.check(name);
  }

  private Region endpointRegion() {
    String usual = SdkSystemSetting.AWS_REGION.getStringValue().orElse("us-east-1");
    return Region.of(Objects.requireNonNullElse(url.region(), usual));
  }

  private synchronized boolean checksBodies() {
    if (checksBodies == null) {
      checksBodies = refusesAWrongChecksum();
    }
    return checksBodies;
  }

  private boolean refusesAWrongChecksum() {
    var wrong = new StoredObject(".reprise-probe-" + UUID.randomUUID(), 1, 0);
    try {
      send(putRequest(wrong), ByteBuffer.allocate(1));
    } catch (S3Exception e) {
      if (errorCode(e).contains("BadDigest") || errorCode(e).contains("Checksum")) {
        return true;
      }
      throw e;
    }
    client.deleteObject(request -> request.bucket(url.bucket()).key(key(wrong.name())));
    return false;
  }

  private PutObjectRequest.Builder putRequest(StoredObject object) {
    return PutObjectRequest.builder()
        .bucket(url.bucket())
        .key(key(object.name()))
        .serverSideEncryption(url.sse())
        .ssekmsKeyId(url.sseKey())
        .checksumCRC32C(base64(object.crc32c()));
  }

  private void send(PutObjectRequest.Builder request, ByteBuffer... content) {
    var call = timeToSend(Checked.length(content));
    if (url.endpoint() != null && request.build().ifNoneMatch() != null) {
      // MinIO hangs up after a 412 without saying so, and a few such connections in the pool would
      // use up all of another request's tries.
      call.putHeader("Connection", "close");
    }
    client.putObject(request.overrideConfiguration(call.build()).build(), body(content));
  }

  /** A socket's timeout doesn't cover writes, so each try gets time for 100 bytes a millisecond. */
  AwsRequestOverrideConfiguration.Builder timeToSend(long bytes) {
    return AwsRequestOverrideConfiguration.builder()
        .apiCallAttemptTimeout(patience.plusMillis(bytes / 100));
  }

  static RequestBody body(ByteBuffer... content) {
    return RequestBody.fromContentProvider(
        () -> new BufferStream(content), Checked.length(content), "application/octet-stream");
  }

  private GetObjectRequest.Builder getRequest(String name) {
    return GetObjectRequest.builder().bucket(url.bucket()).key(key(name));
  }

  private ListObjectsV2Request.Builder listRequest(String prefix) {
    return ListObjectsV2Request.builder()
        .bucket(url.bucket())
        .prefix(url.prefix() + prefix)
        .encodingType("url");
  }

  private <T> T get(GetObjectRequest request, BodyReader<T> reader) {
    return client.getObject(
        request,
        (response, body) -> {
          try {
            return reader.read(response, body);
          } catch (IOException e) {
            throw RetryableException.create(e.toString(), e);
          }
        });
  }

  private static int fill(ByteBuffer into, long offset, GetObjectResponse reply, InputStream body)
      throws IOException {
    if (offset > 0 && !String.valueOf(reply.contentRange()).startsWith("bytes " + offset + "-")) {
      throw new IOException("the server ignored the range that was asked for");
    }
    byte[] piece = new byte[Math.min(into.remaining(), READ_BYTES)];
    while (into.hasRemaining()) {
      int count = body.read(piece, 0, Math.min(piece.length, into.remaining()));
      if (count < 0) {
        break;
      }
      into.put(piece, 0, count);
    }
    return into.position();
  }

  /** S3 sends 200 before it copies or completes, so only the body says that it has. */
  static <T> T confirmed(@Nullable T result) {
    if (result == null) {
      throw SdkClientException.create("the server's reply ended before its result");
    }
    return result;
  }

  static String base64(int crc32c) {
    byte[] bytes = new byte[Integer.BYTES];
    ByteBuffer.wrap(bytes).putInt(crc32c);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private <T> T call(String name, Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException e) {
      throw failure(name, e);
    }
  }

  /** S3 itself never fills up. Other servers report a full disk or a spent quota. */
  private static boolean meansFull(S3Exception e) {
    return e.statusCode() == INSUFFICIENT_STORAGE
        || errorCode(e).contains("QuotaExceeded")
        || String.valueOf(e.getMessage()).contains("no space left on device");
  }

  static String errorCode(S3Exception e) {
    return e.awsErrorDetails() == null ? "" : String.valueOf(e.awsErrorDetails().errorCode());
  }

  private static int status(SdkException e) {
    return e instanceof S3Exception reply ? reply.statusCode() : 0;
  }

  private IOException failure(String name, SdkException e) {
    return switch (e) {
      case NoSuchKeyException _ -> new NoSuchFileException(name + " in " + url);
      case NoSuchBucketException _ ->
          new IOException("the bucket of " + url + " does not exist; create it first", e);
      case S3Exception reply when reply.statusCode() == FORBIDDEN ->
          new AccessDeniedException(name + " in " + url, null, "access denied: " + e.getMessage());
      case S3Exception reply when meansFull(reply) ->
          new StoreFull(url(), String.valueOf(e.getMessage()));
      default -> new IOException("'" + name + "' in " + url + ": " + e.getMessage(), e);
    };
  }
}
