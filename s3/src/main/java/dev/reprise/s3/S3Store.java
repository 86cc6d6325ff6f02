package dev.reprise.s3;

import static dev.reprise.s3.S3Errors.confirmed;
import static dev.reprise.s3.S3Errors.status;

import dev.reprise.store.Checked;
import dev.reprise.store.Content;
import dev.reprise.store.Damaged;
import dev.reprise.store.Deferring;
import dev.reprise.store.ObjectNames;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A store under a prefix of an S3 bucket. The server checks every write against its CRC32C. */
final class S3Store implements Deferring {
  /** How long the server may stay silent before a try fails. */
  static final Duration PATIENCE = Duration.ofSeconds(20);

  /** How much of other servers' objects one store's uploads may have in the heap at once. */
  static final int MAX_BYTES_IN_MEMORY = 32 << 20;

  private static final int CREATE_TRIES = 10;
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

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

  /** Each store has its own, so that one which stalls holds up no other. */
  final Semaphore inMemory = new Semaphore(MAX_BYTES_IN_MEMORY, true);

  private final S3Url url;
  private final S3Client client;
  private final S3Writer writer;
  private final ServerGate gate;
  private final RangeReads ranges;
  private final String server;
  private final DefaultCredentialsProvider credentials =
      DefaultCredentialsProvider.builder().build();
  private final @Nullable PlainHttp plainHttp;

  S3Store(S3Url url, Duration patience) {
    this(url, patience, System::nanoTime);
  }

  S3Store(S3Url url, Duration patience, LongSupplier nanoTime) {
    this.url = url;
    gate = ServerGate.of(url, patience);
    ranges = new RangeReads(gate, patience, TIMEOUTS, nanoTime);
    var builder =
        S3Client.builder()
            .credentialsProvider(credentials)
            .httpClient(
                gate.before(
                    RangeReads.addingRanges(POOLS.computeIfAbsent(patience, S3Store::pool))))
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
            ? new PlainHttp(endpoint, url.bucket(), endpointRegion(), credentials, gate, patience)
            : null;
    try {
      client = builder.build();
    } catch (SdkException e) {
      throw new IllegalArgumentException(
          "can't open %s; set AWS_REGION or add ?region=NAME (%s)".formatted(url, e.getMessage()),
          e);
    }
    writer = new S3Writer(client, url, plainHttp, patience);
    server =
        String.valueOf(endpoint != null ? endpoint : client.serviceClientConfiguration().region());
  }

  private static SdkHttpClient pool(Duration patience) {
    return TlsUploads.over(
        new PacedClient(
            Apache5HttpClient.builder()
                .maxConnections(4096)
                .connectionTimeout(patience.dividedBy(4))
                .socketTimeout(patience)
                .expectContinueEnabled(false)
                .build()),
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
      writer.put(object, content);
    } catch (SdkException e) {
      throw failure(object.name(), e);
    }
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    var bytes = ByteBuffer.wrap(content);
    StoredObject object = Checked.describe(name, bytes);
    for (int tries = 1; ; tries++) {
      try {
        writer.putIfAbsent(object, bytes);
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
    if (plainHttp != null
        && gate.isOpen()
        && writer.reachedDirectly()
        && whole
        && S3Writer.worthAConnection(into.remaining())) {
      int count = call(name, () -> plainHttp.get(key(name), into));
      if (count >= 0) {
        into.position(into.position() + count);
        return count;
      }
    }
    BodyReader<Integer> reader =
        (response, body) -> RangeReads.fill(into, offset, response.contentRange(), body);
    try {
      int count = ranges.read(name, offset, into, () -> get(getRequest(name).build(), reader));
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
    return listVersions(prefix, startAfter).stream()
        .map(it -> new Listed(it.name(), it.length()))
        .toList();
  }

  @Override
  public List<Versioned> listVersions() throws IOException {
    return listVersions("", "");
  }

  private List<Versioned> listVersions(String prefix, String startAfter) throws IOException {
    var request = listRequest(prefix);
    // Not every server takes a start that lies outside the prefix.
    if (!startAfter.isEmpty() && startAfter.startsWith(prefix)) {
      request.startAfter(url.prefix() + startAfter);
    }
    List<S3Object> objects =
        call(
            prefix,
            () -> pages(request.build()).flatMap(page -> page.contents().stream()).toList());
    List<Versioned> found = new ArrayList<>();
    for (S3Object object : objects) {
      String name = object.key().substring(url.prefix().length());
      // Consoles mark a folder with an empty object whose key ends in a slash.
      if (!object.key().endsWith("/") && name.compareTo(startAfter) > 0) {
        long modified = object.lastModified() == null ? 0 : object.lastModified().toEpochMilli();
        found.add(new Versioned(name, object.size(), object.eTag(), modified));
      }
    }
    found.sort(Comparator.comparing(Versioned::name));
    return found;
  }

  @Override
  public List<String> folders(String folder) throws IOException {
    ListObjectsV2Request request = listRequest(ObjectNames.inside(folder)).delimiter("/").build();
    int start = request.prefix().length();
    return call(
        folder,
        () ->
            pages(request)
                .flatMap(page -> page.commonPrefixes().stream())
                .map(common -> common.prefix().substring(start, common.prefix().length() - 1))
                .sorted()
                .toList());
  }

  /** The SDK takes a reply with no body, or one that breaks off early, for the last page. */
  private Stream<ListObjectsV2Response> pages(ListObjectsV2Request request) {
    return client.listObjectsV2Paginator(request).stream().map(S3Store::whole);
  }

  private static ListObjectsV2Response whole(ListObjectsV2Response page) {
    if (confirmed(page.isTruncated())
        && Objects.toString(page.nextContinuationToken(), "").isEmpty()) {
      throw SdkClientException.create("the server's listing has more pages, but names no next one");
    }
    return page;
  }

  @Override
  public void delete(String name) throws IOException {
    call(name, () -> client.deleteObject(request -> request.bucket(url.bucket()).key(key(name))));
  }

  @Override
  public boolean keepsVersions() throws IOException {
    var empty = new StoredObject(".reprise-probe-" + UUID.randomUUID(), 0, 0);
    return call(
        empty.name(), () -> VersioningProbe.keepsVersions(client, writer.request(empty).build()));
  }

  @Override
  public void copy(Store source, StoredObject original, String name) throws IOException {
    if (!original.isPiece()
        && source.holder(original.name()) instanceof S3Store other
        && sharesServerWith(other)) {
      other.check(original);
      call(
          name,
          () ->
              confirmed(
                  S3Writer.againIfDenied(() ->
                          client.copyObject(request ->
                              request
                                  .sourceBucket(other.url.bucket())
                                  .sourceKey(other.key(original.name()))
                                  .destinationBucket(url.bucket())
                                  .destinationKey(key(name))
                                  .serverSideEncryption(url.sse())
                                  .ssekmsKeyId(url.sseKey())))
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
    try {
      return upload(name).complete(ticket);
    } catch (SdkException e) {
      throw failure(name, e);
    }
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

  @Override
  public boolean showsDeletionOf(String name) throws IOException {
    return call(name, () -> VersioningProbe.look(client, url.bucket(), key(name)))
        == VersioningProbe.Found.DELETE_MARKER;
  }

  private DeferredUpload upload(String name) {
    return new DeferredUpload(this, writer, client, url, key(name));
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
    if (head.checksumCRC32C() != null
        && !head.checksumCRC32C().equals(S3Writer.base64(object.crc32c()))) {
      throw new Damaged(name + " is damaged: its checksum is not the one that was written");
    }
  }

  String key(String name) {
    return url.key(name);
  }

  private Region endpointRegion() {
    String usual = SdkSystemSetting.AWS_REGION.getStringValue().orElse("us-east-1");
    return Region.of(Objects.requireNonNullElse(url.region(), usual));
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

  private <T> T call(String name, Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException e) {
      throw failure(name, e);
    }
  }

  private IOException failure(String name, SdkException e) {
    return S3Errors.explain(name, url, e);
  }
}
