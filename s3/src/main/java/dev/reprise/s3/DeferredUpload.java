package dev.reprise.s3;

import dev.reprise.store.Checked;
import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkPlugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * An object as a multipart upload of one part. Completing it is S3's only step that both makes an
 * object and uses something up.
 *
 * <pre>
 * ticket = the upload's id, a space, the part's ETag [, a space, its CRC32C]
 * </pre>
 */
final class DeferredUpload implements Content.Target {
  /** A second try would hide that the first had no answer, and may have been half done. */
  private static final SdkPlugin NO_RETRIES =
      settings ->
          settings.overrideConfiguration(sdk -> sdk.retryStrategy(AwsRetryStrategy.doNotRetry()));

  private static final Set<String> PASSING =
      Set.of("InternalError", "ServiceUnavailable", "SlowDown");
  private static final int RETRIES = 3;
  private static final long FIRST_PAUSE_MILLIS = 50;

  private final S3Store store;
  private final S3Writer writer;
  private final S3Client client;
  private final S3Url url;
  private final String key;
  private @Nullable String ticket;

  DeferredUpload(S3Store store, S3Writer writer, S3Client client, S3Url url, String key) {
    this.store = store;
    this.writer = writer;
    this.client = client;
    this.url = url;
    this.key = key;
  }

  String upload(Content content) throws IOException {
    content.writeTo(this);
    return Objects.requireNonNull(ticket);
  }

  @Override
  public void put(int crc32c, ByteBuffer... bytes) {
    long length = Checked.length(bytes);
    PlainHttp direct = writer.plainHttpFor(length);
    String id = begin(ChecksumAlgorithm.CRC32_C);
    String crc = S3Writer.base64(crc32c);
    String tag =
        direct != null
            ? direct.put(
                key, Map.of("partNumber", List.of("1"), "uploadId", List.of(id)), crc, bytes)
            : S3Writer.withBody(
                    bytes,
                    body ->
                        client.uploadPart(
                            request ->
                                request
                                    .bucket(url.bucket())
                                    .key(key)
                                    .uploadId(id)
                                    .partNumber(1)
                                    .checksumCRC32C(crc)
                                    .overrideConfiguration(writer.timeToSend(length).build()),
                            body))
                .eTag();
    ticket = id + " " + S3Errors.confirmed(tag) + " " + crc;
  }

  @Override
  public void copy(Store source, StoredObject original) throws IOException {
    if (!original.isPiece()
        && source.holder(original.name()) instanceof S3Store other
        && store.sharesServerWith(other)) {
      other.check(original);
      String id = begin(null);
      var part =
          client.uploadPartCopy(request ->
              request
                  .sourceBucket(other.bucket())
                  .sourceKey(other.key(original.name()))
                  .destinationBucket(url.bucket())
                  .destinationKey(key)
                  .uploadId(id)
                  .partNumber(1));
      ticket = id + " " + S3Errors.confirmed(part.copyPartResult()).eTag();
      return;
    }
    int bytes = Math.clamp(original.length(), 0, S3Store.MAX_BYTES_IN_MEMORY);
    store.inMemory.acquireUninterruptibly(bytes);
    try {
      put(original.crc32c(), ByteBuffer.wrap(Checked.read(source, original)));
    } finally {
      store.inMemory.release(bytes);
    }
  }

  private String begin(@Nullable ChecksumAlgorithm checksum) {
    return client
        .createMultipartUpload(request ->
            request
                .bucket(url.bucket())
                .key(key)
                .checksumAlgorithm(checksum)
                .serverSideEncryption(url.sse())
                .ssekmsKeyId(url.sseKey()))
        .uploadId();
  }

  /**
   * Returns false if the upload was already gone. It tries again after the replies for which Amazon
   * says to. Such a try may have been half done, so only success then says more than its failure.
   */
  boolean complete(String given) throws IOException {
    S3Exception first = null;
    for (int retries = 0; ; retries++) {
      try {
        if (completeOnce(given)) {
          return true;
        } else if (first == null) {
          return false;
        }
      } catch (Deferring.Spoilt e) {
        if (first == null) {
          throw e;
        }
      } catch (S3Exception e) {
        first = first == null ? e : first;
        if (retries < RETRIES && PASSING.contains(S3Errors.errorCode(e))) {
          pause(retries);
          continue;
        }
      }
      throw first;
    }
  }

  private static void pause(int retries) throws InterruptedIOException {
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(FIRST_PAUSE_MILLIS << retries));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while completing an upload");
    }
  }

  private boolean completeOnce(String given) throws Deferring.Spoilt {
    String[] words = given.split(" ", 3);
    var part =
        CompletedPart.builder()
            .partNumber(1)
            .eTag(words[1])
            .checksumCRC32C(words.length > 2 ? words[2] : null)
            .build();
    try {
      var reply =
          S3Writer.againIfDenied(() ->
              client.completeMultipartUpload(request ->
                  request
                      .bucket(url.bucket())
                      .key(key)
                      .uploadId(words[0])
                      .multipartUpload(parts -> parts.parts(part))
                      .overrideConfiguration(sdk -> sdk.addPlugin(NO_RETRIES))));
      S3Errors.confirmed(reply.eTag());
      return true;
    } catch (S3Exception e) {
      if (isGone(e)) {
        return false;
      }
      if (S3Errors.errorCode(e).equals("InvalidPart")) {
        throw new Deferring.Spoilt("the upload of " + key + " has lost its part", e);
      }
      throw e;
    }
  }

  /** Whether the upload and its part are there. */
  boolean isOpen(String given) {
    try {
      return !client
          .listParts(request -> request.bucket(url.bucket()).key(key).uploadId(id(given)))
          .parts()
          .isEmpty();
    } catch (S3Exception e) {
      if (isGone(e)) {
        return false;
      }
      throw e;
    }
  }

  /** Aborts every upload to the key, and returns how many there were. */
  long abortAll() {
    return client
        .listMultipartUploads(request -> request.bucket(url.bucket()).prefix(key))
        .uploads()
        .stream()
        .filter(upload -> upload.key().equals(key) && abort(upload.uploadId()))
        .count();
  }

  /** Returns false if the upload was gone. */
  boolean abort(String given) {
    try {
      client.abortMultipartUpload(
          request -> request.bucket(url.bucket()).key(key).uploadId(id(given)));
      return true;
    } catch (S3Exception e) {
      if (isGone(e)) {
        return false;
      }
      throw e;
    }
  }

  private static String id(String ticket) {
    return ticket.split(" ", 2)[0];
  }

  private static boolean isGone(S3Exception e) {
    return S3Errors.errorCode(e).equals("NoSuchUpload");
  }
}
