package dev.reprise.s3;

import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/** Finds out whether a bucket has versioning, without the permission to read that setting. */
final class VersioningProbe {
  enum Found {
    OBJECT,
    DELETE_MARKER,
    NOTHING
  }

  private VersioningProbe() {}

  /**
   * Writes an empty object and deletes it. The write gets a version if versioning is on. If that is
   * suspended, earlier objects still have theirs, and only the deletion's marker shows it.
   */
  static boolean keepsVersions(S3Client client, PutObjectRequest probe) {
    String version = client.putObject(probe, S3Writer.body()).versionId();
    client.deleteObject(request -> request.bucket(probe.bucket()).key(probe.key()));
    if (version != null && !version.equals("null")) {
      return true;
    }
    // If the object is still there, for whatever reason, the deletion has erased nothing.
    return look(client, probe.bucket(), probe.key()) != Found.NOTHING;
  }

  static Found look(S3Client client, String bucket, String key) {
    try {
      client.headObject(request -> request.bucket(bucket).key(key));
      return Found.OBJECT;
    } catch (NoSuchKeyException e) {
      var reply = e.awsErrorDetails().sdkHttpResponse();
      return reply.firstMatchingHeader("x-amz-delete-marker").orElse("").equals("true")
          ? Found.DELETE_MARKER
          : Found.NOTHING;
    }
  }
}
