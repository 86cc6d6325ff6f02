package dev.reprise.s3;

import dev.reprise.store.StoreFull;
import dev.reprise.store.Unavailable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** What a server's refusals mean. */
final class S3Errors {
  static final int FORBIDDEN = 403;
  private static final int TOO_MANY_REQUESTS = 429;
  private static final int INSUFFICIENT_STORAGE = 507;
  private static final Set<Integer> PASSING = Set.of(500, 502, 503, 504);

  private S3Errors() {}

  /** S3 sends 200 before it copies or completes, so only the body says that it has. */
  static <T> T confirmed(@Nullable T result) {
    if (result == null) {
      throw SdkClientException.create("the server's reply ended before its result");
    }
    return result;
  }

  /** S3 itself never fills up. Other servers report a full disk or a spent quota. */
  private static boolean meansFull(S3Exception e) {
    return e.statusCode() == INSUFFICIENT_STORAGE
        || errorCode(e).contains("QuotaExceeded")
        || String.valueOf(e.getMessage()).contains("no space left on device");
  }

  /** Whether a reply says that the server is in trouble, and nothing about the request. */
  static boolean isRefusal(int status) {
    return status == TOO_MANY_REQUESTS || PASSING.contains(status);
  }

  private static boolean mayPass(SdkException e) {
    if (e instanceof S3Exception reply) {
      return reply.isThrottlingException() || PASSING.contains(reply.statusCode());
    }
    // A reply that is cut off fails in its parser, and the SDK wraps a failed lookup twice.
    return Stream.iterate(e.getCause(), Objects::nonNull, Throwable::getCause)
        .anyMatch(it ->
            it instanceof IOException
                || it instanceof RetryableException
                || it instanceof ServerGate.Shut
                || it instanceof XMLStreamException);
  }

  static String errorCode(S3Exception e) {
    return e.awsErrorDetails() == null ? "" : String.valueOf(e.awsErrorDetails().errorCode());
  }

  static int status(SdkException e) {
    return e instanceof S3Exception reply ? reply.statusCode() : 0;
  }

  static IOException explain(String name, S3Url url, SdkException e) {
    return switch (e) {
      case NoSuchKeyException _ -> new NoSuchFileException(name + " in " + url);
      case NoSuchBucketException _ ->
          new IOException("the bucket of " + url + " does not exist; create it first", e);
      case S3Exception reply when errorCode(reply).equals("InvalidObjectState") ->
          new AccessDeniedException(
              name + " in " + url, null, "it is archived, and must be restored before it is read");
      case S3Exception reply when reply.statusCode() == FORBIDDEN ->
          new AccessDeniedException(name + " in " + url, null, "access denied: " + e.getMessage());
      case S3Exception reply when meansFull(reply) ->
          new StoreFull(url.toString(), String.valueOf(e.getMessage()));
      default -> {
        String message = "'" + name + "' in " + url + ": " + e.getMessage();
        yield mayPass(e) ? new Unavailable(message, e) : new IOException(message, e);
      }
    };
  }
}
