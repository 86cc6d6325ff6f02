package dev.reprise.plugins.lake.iceberg;

import java.nio.file.Path;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.aws.s3.S3FileIOProperties;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/**
 * Reaches a warehouse on S3, or in a directory that every node has. Neither needs Hadoop's own file
 * systems.
 */
public final class WarehouseIO extends S3FileIO {
  static boolean isLocal(String location) {
    return location.startsWith("/") || location.startsWith("file:");
  }

  /** The library would take the bucket of any other scheme for one of that name on S3. */
  private String onS3(String location) {
    if (!location.matches("(?s)s3[an]?://.*")
        && !properties().containsKey(S3FileIOProperties.ENDPOINT)) {
      throw new IllegalArgumentException(
          location
              + " is neither on S3 nor in a directory; give s3.endpoint if its server speaks S3's"
              + " protocol, or else io-impl");
    }
    return location;
  }

  private static LocalFile local(String location) {
    return new LocalFile(location, Path.of(location.replaceFirst("^file:(//)?", "")));
  }

  @Override
  public InputFile newInputFile(String location) {
    return isLocal(location) ? local(location) : super.newInputFile(onS3(location));
  }

  @Override
  public InputFile newInputFile(String location, long length) {
    return isLocal(location) ? local(location) : super.newInputFile(onS3(location), length);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return isLocal(location) ? local(location) : super.newOutputFile(onS3(location));
  }

  @Override
  public void deleteFile(String location) {
    if (isLocal(location)) {
      local(location).delete();
    } else {
      super.deleteFile(onS3(location));
    }
  }

  @Override
  public void deleteFiles(Iterable<String> locations) {
    locations.forEach(this::deleteFile);
  }
}
