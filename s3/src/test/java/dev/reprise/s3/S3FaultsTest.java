package dev.reprise.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.reprise.fixtures.FreePorts;
import dev.reprise.store.Abort;
import dev.reprise.store.Checked;
import dev.reprise.store.Pace;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.Unavailable;
import dev.reprise.store.Urgency;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies that a healthy MinIO never gives, from a scripted server. */
class S3FaultsTest {
  private static final byte[] MINE = "mine".getBytes(UTF_8);
  private static final HttpHandler SILENCE = _ -> {};
  private static final HttpHandler HANG_UP =
      exchange -> {
        exchange.getRequestBody().readAllBytes();
        exchange.close();
      };

  private static final HttpHandler DENIED = error(403, "AccessDenied");

  private final Queue<HttpHandler> script = new ConcurrentLinkedQueue<>();
  private final Queue<String> requests = new ConcurrentLinkedQueue<>();
  private HttpServer server;
  private Store store;

  @BeforeEach
  void start() throws IOException {
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "test");
    // Stores share a pool, which may have dead connections to a port that an earlier test had.
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.take());
    server = HttpServer.create(address, 0);
    server.createContext("/", exchange -> script.remove().handle(exchange));
    server.start();
    store = open(S3Store.PATIENCE);
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  @Test
  void aCreateThatMeetsItsOwnLostTryHasWon() throws IOException {
    replies(HANG_UP, error(412, "PreconditionFailed"), reply(200, "mine"));
    assertThat(store.create("entry", MINE)).isTrue();
    assertThat(script).isEmpty();
  }

  @Test
  void aLargeWriteThatTheServerDoesNotReadEndsWhenItIsAborted() {
    var abort = new Abort();
    replies(error(400, "BadDigest"), _ -> abort.now());
    var content = ByteBuffer.allocateDirect(64 << 20);

    try (Store patient = open(Duration.ofHours(1))) {
      assertThatThrownBy(() -> abort.put(patient, Checked.describe("log", content), content))
          .isInstanceOf(IOException.class);
    }
    assertThat(script).isEmpty();
  }

  /** The larger one goes round the SDK, once the server has refused a wrong checksum. */
  @ParameterizedTest
  @ValueSource(ints = {100_000, 400_000})
  void aPacedWriteReachesTheServerAPartAtATime(int length) throws IOException {
    int part = length / 4;
    var received = new CompletableFuture<byte[]>();
    var begun = new CompletableFuture<Void>();
    if (length > S3Writer.ZERO_COPY_BYTES && PlainHttp.AVAILABLE) {
      replies(error(400, "BadDigest"));
    }
    replies(exchange -> {
      var body = new ByteArrayOutputStream();
      body.write(exchange.getRequestBody().readNBytes(part / 2));
      begun.complete(null);
      exchange.getRequestBody().transferTo(body);
      received.complete(body.toByteArray());
      reply(200, "").handle(exchange);
    });
    List<Long> unsentAtEachWait = new ArrayList<>();
    var parts =
        new Pace.Parts() {
          @Override
          public long first() {
            unsentAtEachWait.add((long) length);
            return part;
          }

          @Override
          public long next(long unsent) {
            begun.join();
            unsentAtEachWait.add(unsent);
            return part;
          }

          @Override
          public void sent() {
            unsentAtEachWait.add(0L);
          }
        };
    byte[] content = new byte[length];
    new Random(1).nextBytes(content);

    Pace.call(
        length,
        parts,
        () -> {
          store.put("log", ByteBuffer.wrap(content, 0, 7), ByteBuffer.wrap(content, 7, length - 7));
          return true;
        });

    assertThat(unsentAtEachWait).containsExactly(4L * part, 3L * part, 2L * part, 1L * part, 0L);
    assertThat(received.join()).isEqualTo(content);
  }

  @Test
  void aSmallWriteThatIsAbortedFailsAsAnyOtherDoes() {
    var abort = new Abort();
    abort.now();
    var content = ByteBuffer.wrap(MINE);

    assertThatThrownBy(() -> abort.put(store, Checked.describe("log", content), content))
        .isInstanceOf(IOException.class);
  }

  @Test
  void aCreateThatMeetsARivalAfterALostTryHasLost() throws IOException {
    replies(HANG_UP, error(412, "PreconditionFailed"), reply(200, "rival"));
    assertThat(store.create("entry", MINE)).isFalse();
  }

  @Test
  void aCompletionWhoseReplyHasNoBodyIsNotDone() throws IOException {
    replies(
        reply(200, ""),
        reply(
            200, "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>"));
    assertThatThrownBy(() -> ((S3Store) store).redeem("file", "upload tag"))
        .isInstanceOf(IOException.class);
    assertThat(((S3Store) store).redeem("file", "upload tag")).isTrue();
  }

  @Test
  void aCompletionThatHadNoAnswerIsNotQuietlySentAgain() {
    replies(HANG_UP, error(404, "NoSuchUpload"));
    assertThatThrownBy(() -> ((S3Store) store).redeem("file", "upload tag"))
        .isInstanceOf(IOException.class);
    assertThat(script).hasSize(1);
  }

  @Test
  void aCompletionIsSentAgainIfTheServerAsksForThat() throws IOException {
    replies(
        error(503, "SlowDown"),
        error(500, "InternalError"),
        reply(
            200, "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>"));
    assertThat(((S3Store) store).redeem("file", "upload tag")).isTrue();
  }

  @Test
  void anUploadThatGoesWithAFailedTryIsNotTakenForOneThatHadGone() {
    replies(error(500, "InternalError"), error(404, "NoSuchUpload"));
    assertThatThrownBy(() -> ((S3Store) store).redeem("file", "upload tag"))
        .isInstanceOf(IOException.class);
    assertThat(script).isEmpty();
  }

  @Test
  void aListingEndsOnlyWhereTheServerSaysSo() {
    String more = "<ListBucketResult><IsTruncated>true</IsTruncated>%s</ListBucketResult>";
    for (ThrowingCallable listing :
        List.<ThrowingCallable>of(() -> store.list("", ""), () -> store.folders(""))) {
      replies(
          reply(200, more.formatted("<NextContinuationToken>t</NextContinuationToken>")),
          reply(200, ""),
          reply(200, more.formatted("")));
      assertThatThrownBy(listing).isInstanceOf(IOException.class);
      assertThatThrownBy(listing).hasMessageContaining("names no next one");
    }
  }

  @Test
  void aConflictIsNotAnAnswer() throws IOException {
    HttpHandler conflict = error(409, "ConditionalRequestConflict");
    replies(conflict, conflict, reply(200, ""));
    assertThat(store.create("entry", MINE)).isTrue();
    script.addAll(Collections.nCopies(100, conflict));
    assertThatThrownBy(() -> store.create("entry", MINE)).isInstanceOf(IOException.class);
  }

  @Test
  void aBodyThatBreaksOffIsReadAgain() throws IOException {
    HttpHandler broken =
        exchange -> {
          exchange.sendResponseHeaders(200, 6);
          exchange.getResponseBody().write(MINE);
          exchange.getResponseBody().flush();
          throw new IOException("breaking off");
        };
    replies(broken, reply(200, "whole!"), broken, reply(200, "whole!"));
    assertThat(store.read("object")).asString(UTF_8).isEqualTo("whole!");
    byte[] range = new byte[6];
    assertThat(store.read("object", 0, ByteBuffer.wrap(range))).isEqualTo(6);
    assertThat(range).asString(UTF_8).isEqualTo("whole!");
  }

  private HttpHandler range(String contentRange, int length, String body) {
    return exchange -> {
      requests.add(exchange.getRequestHeaders().getFirst("amz-sdk-invocation-id"));
      assertThat(exchange.getRequestHeaders().getFirst("Range")).isEqualTo("bytes=5-7");
      exchange.getResponseHeaders().add("Content-Range", "bytes " + contentRange + "/9");
      exchange.sendResponseHeaders(206, length);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
      exchange.getResponseBody().flush();
      exchange.getResponseBody().close();
    };
  }

  private static String readRange(Store from) throws IOException {
    var into = ByteBuffer.allocate(6).position(1).slice().position(2);
    int count = from.read("object", 5, into);
    assertThat(into.position()).isEqualTo(2 + count);
    return new String(into.array(), 3, count, UTF_8);
  }

  @Test
  void aSignedRequestServesForOtherReadsUntilItIsOld() throws IOException {
    var nanos = new AtomicLong();
    replies(range("5-7", 3, "one"), range("5-6", 2, "tw"), range("5-7", 3, "new"));
    try (var timed = new S3Store(S3Url.parse(store.url()), S3Store.PATIENCE, nanos::get)) {
      assertThat(List.of(readRange(timed), readRange(timed))).containsExactly("one", "tw");
      assertThat(Set.copyOf(requests)).hasSize(1);
      nanos.set(RangeReads.REUSED_NANOS);
      assertThat(readRange(timed)).isEqualTo("new");
      assertThat(Set.copyOf(requests)).hasSize(2);
    }
  }

  @Test
  void aRepeatedReadLeavesEveryOddReplyToTheSdk() throws IOException {
    HttpHandler good = range("5-7", 3, "yes");
    replies(good);
    assertThat(readRange(store)).isEqualTo("yes");
    for (HttpHandler odd :
        List.of(
            HANG_UP,
            DENIED,
            error(503, "SlowDown"),
            reply(200, "all"),
            range("4-6", 3, "bad"),
            range("5-8", 4, "long"),
            range("5-7", 3, "s"),
            range("5-7", 0, "bad"))) {
      replies(odd, good);
      assertThat(readRange(store)).isEqualTo("yes");
      assertThat(script).isEmpty();
    }
    replies(error(404, "NoSuchKey"), error(404, "NoSuchKey"));
    assertThatThrownBy(() -> readRange(store)).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void anIgnoredRangeIsAnError() {
    script.addAll(Collections.nCopies(10, reply(200, "from the start")));
    assertThatThrownBy(() -> store.read("object", 5, ByteBuffer.allocate(3)))
        .hasMessageContaining("ignored the range");
  }

  @Test
  void aSilentServerTimesOut() {
    script.addAll(Collections.nCopies(20, SILENCE));
    try (Store impatient = open(Duration.ofMillis(200))) {
      assertThatThrownBy(() -> impatient.read("object")).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> impatient.create("entry", MINE)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void aMissingBucketIsNotAMissingObject() {
    replies(error(404, "NoSuchBucket"));
    assertThatThrownBy(() -> store.read("object"))
        .isNotInstanceOf(NoSuchFileException.class)
        .hasMessageContaining("create it first");
  }

  @Test
  void throttlingAndLostConnectionsMayPassAndABadRequestMayNot() {
    for (HttpHandler reply : List.of(error(503, "SlowDown"), HANG_UP)) {
      replies(Collections.nCopies(10, reply).toArray(HttpHandler[]::new));
      assertThatThrownBy(() -> store.read("object")).isInstanceOf(Unavailable.class);
      script.clear();
    }
    replies(error(400, "InvalidArgument"));
    assertThatThrownBy(() -> store.read("object")).isExactlyInstanceOf(IOException.class);
  }

  @Test
  void storesOnARefusingServerShareOneBudgetOfRequestsThatAProbeNeedNotWaitFor() throws Exception {
    int refusals = 1_000;
    script.addAll(Collections.nCopies(refusals, error(503, "SlowDown")));
    Duration patience = Duration.ofSeconds(4);
    long began = System.nanoTime();
    try (Store one = open(patience);
        Store other = open(patience)) {
      Parallel.forEach(
          work -> new Thread(work).start(),
          IntStream.range(0, 32).boxed().toList(),
          i -> {
            assertThatThrownBy(() -> (i % 2 == 0 ? one : other).read("object"))
                .isInstanceOf(Unavailable.class)
                .hasMessageContaining("503");
          });

      // One for each caller before any has failed, the credits, and then one after each pause.
      long pauses = 22 + Duration.ofNanos(System.nanoTime() - began).toSeconds() / 2;
      assertThat(refusals - script.size()).isLessThanOrEqualTo((int) (32 + 16 + pauses));
      script.clear();
      replies(reply(200, "back"));
      assertThat(Urgency.PROBE.call(() -> one.read("object"))).asString(UTF_8).isEqualTo("back");
    }
  }

  @Test
  void anArchivedObjectIsCalledSo() {
    replies(error(403, "InvalidObjectState"));
    assertThatThrownBy(() -> store.read("object")).hasMessageContaining("is archived");
  }

  @Test
  void aListingThatIsCutOffMayPass() {
    HttpHandler cut =
        exchange -> {
          exchange.sendResponseHeaders(200, 1_000);
          exchange.getResponseBody().write("<ListBucketResult><Contents>".getBytes(UTF_8));
          exchange.getResponseBody().flush();
          exchange.close();
        };
    replies(Collections.nCopies(10, cut).toArray(HttpHandler[]::new));
    assertThatThrownBy(store::listVersions).isInstanceOf(Unavailable.class);
    script.clear();
  }

  @Test
  void aFullDiskAndASpentQuotaAreStoreFull() {
    replies(error(507, "XMinioStorageFull"), error(400, "XMinioAdminBucketQuotaExceeded"));
    assertThatThrownBy(() -> store.create("entry", MINE)).isInstanceOf(StoreFull.class);
    assertThatThrownBy(() -> store.create("entry", MINE)).isInstanceOf(StoreFull.class);
  }

  @Test
  void everyWriteIsSentAgainOnceIfItIsDenied() throws Throwable {
    var large = ByteBuffer.allocateDirect(S3Writer.ZERO_COPY_BYTES);
    replies(error(400, "BadDigest"), reply(200, ""));
    store.put("object", large);
    String done = "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>";
    for (Executable write :
        List.<Executable>of(
            () -> store.put("object", ByteBuffer.wrap(MINE)),
            () -> store.put("object", large),
            () -> assertThat(store.create("entry", MINE)).isTrue(),
            () -> assertThat(((S3Store) store).redeem("file", "upload tag")).isTrue())) {
      replies(DENIED, reply(200, done), DENIED, DENIED);
      write.execute();
      assertThatThrownBy(write::execute).isInstanceOf(AccessDeniedException.class);
      assertThat(script).isEmpty();
    }
  }

  @Test
  void aCreateThatIsDeniedMayThenLose() throws IOException {
    replies(DENIED, error(412, "PreconditionFailed"), reply(200, "rival"));
    assertThat(store.create("entry", MINE)).isFalse();
  }

  @Test
  void aLargeWriteReportsEachFailure() throws IOException {
    var content = ByteBuffer.allocateDirect(32 << 20);
    StoredObject object = Checked.describe("object", content);
    HttpHandler refuseAtOnce =
        exchange -> {
          exchange.sendResponseHeaders(507, -1);
          exchange.close();
        };
    replies(error(400, "BadDigest"), refuseAtOnce, HANG_UP, DENIED, DENIED);
    assertThatThrownBy(() -> store.put(object, content)).isInstanceOf(StoreFull.class);
    assertThatThrownBy(() -> store.put(object, content)).hasMessageContaining("hung up");
    assertThatThrownBy(() -> store.put(object, content)).hasMessageContaining("AccessDenied");
    replies(reply(200, ""));
    store.put(object, content);
    server.stop(0);
    assertThatThrownBy(() -> store.put(object, content)).hasMessageContaining("refused");
  }

  @Test
  void aLargeReadLeavesEveryOddReplyToTheSdk() throws IOException {
    var into = ByteBuffer.allocateDirect(S3Writer.ZERO_COPY_BYTES);
    replies(error(400, "BadDigest"), reply(200, ""));
    store.put("object", into);
    String body = "0123456789".repeat(1000);
    HttpHandler broken =
        exchange -> {
          exchange.getResponseHeaders().add("Content-Range", "bytes 0-9999/10000");
          exchange.sendResponseHeaders(206, body.length());
          exchange.getResponseBody().write(MINE);
          exchange.getResponseBody().flush();
          throw new IOException("breaking off");
        };
    HttpHandler whole = part("0-9999/10000", body);
    for (HttpHandler odd :
        List.of(
            broken, HANG_UP, part("0-3/10000", "mine"), part("4-7/8", "mine"), error(503, ""))) {
      replies(odd, whole);
      assertThat(store.read("object", 0, into.clear())).isEqualTo(body.length());
      assertThat(UTF_8.decode(into.flip()).toString()).isEqualTo(body);
      assertThat(script).isEmpty();
    }
    replies(exchange ->
        (exchange.getRequestHeaders().containsKey("amz-sdk-request") ? error(403, "") : whole)
            .handle(exchange));
    assertThat(store.read("object", 0, ByteBuffer.allocateDirect(1 << 20))).isEqualTo(10_000);
    replies(error(404, "NoSuchKey"), error(404, "NoSuchKey"));
    assertThatThrownBy(() -> store.read("object", 0, into.clear()))
        .isInstanceOf(NoSuchFileException.class);
  }

  private static HttpHandler part(String range, String body) {
    return exchange -> {
      exchange.getResponseHeaders().add("Content-Range", "bytes " + range);
      reply(206, body).handle(exchange);
    };
  }

  @Test
  void aLargeWriteToAServerThatStopsReadingTimesOut() {
    // The probe that comes first has no more time than the write, and so may be sent again.
    HttpHandler onlyProbes =
        exchange ->
            (exchange.getRequestURI().getPath().contains("probe")
                    ? error(400, "BadDigest")
                    : SILENCE)
                .handle(exchange);
    script.addAll(Collections.nCopies(20, onlyProbes));
    try (Store impatient = open(Duration.ofSeconds(3))) {
      assertThatThrownBy(() -> impatient.put("object", ByteBuffer.allocateDirect(32 << 20)))
          .hasMessageContaining("timed out");
    }
  }

  @Test
  void buffersAreLentOnlyToAServerThatChecksThem() throws IOException {
    var viaSdk = new AtomicBoolean();
    HttpHandler note =
        exchange -> {
          viaSdk.set(exchange.getRequestHeaders().containsKey("amz-sdk-request"));
          reply(200, "").handle(exchange);
        };
    replies(reply(200, ""), reply(204, ""), note);
    store.put("object", ByteBuffer.allocateDirect(S3Writer.ZERO_COPY_BYTES));
    assertThat(viaSdk).isTrue();
  }

  @Test
  void theProbeRefusesAServerThatIgnoresTheCondition() {
    replies(reply(200, ""), reply(200, ""), reply(204, ""));
    assertThatThrownBy(() -> Stores.probe(store)).hasMessageContaining("ignores create-if-absent");
  }

  @Test
  void urlsWithCredentialsAreRefusedWithoutRepeatingThem() {
    for (String url :
        List.of(
            "s3://key:hunter2@bucket/prefix",
            "s3://bucket/prefix?secret=hunter2",
            "s3://bucket?endpoint=http://key:hunter2@127.0.0.1",
            "s3://bucket?endpoint=http://127.0.0.1/%3Fhunter2")) {
      assertThatThrownBy(() -> S3Url.parse(url))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageNotContaining("hunter2");
    }
    String url = "s3://bucket/a b/c?endpoint=http://127.0.0.1:9000&region=eu-west-2";
    assertThat(S3Url.parse(url)).hasToString(url);
  }

  private Store open(Duration patience) {
    String url = "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort();
    return new S3Store(S3Url.parse(url), patience);
  }

  private void replies(HttpHandler... replies) {
    script.addAll(List.of(replies));
  }

  private static HttpHandler error(int status, String code) {
    return reply(status, "<Error><Code>" + code + "</Code></Error>");
  }

  private static HttpHandler reply(int status, String body) {
    return exchange -> {
      try (exchange) {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
        exchange.getResponseBody().write(body.getBytes(UTF_8));
      }
    };
  }
}
