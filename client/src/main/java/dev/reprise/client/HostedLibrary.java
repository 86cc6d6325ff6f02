package dev.reprise.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the edition of {@code reprise-flink} in a stored jar, which no manifest notes. */
public final class HostedLibrary {
  private static final String FOLDER = "dev/reprise/flink/";
  private static final Pattern EDITION = Pattern.compile(FOLDER + "edition-(\\d{1,4})");

  /** How a zip file's last record begins. The size of its list of files is 12 bytes on. */
  private static final String END_MARK = "PK\5\6";

  /** The most that the last record, its comment and the records of Zip64 take. */
  private static final int END_BYTES = 22 + 65_535 + 76;

  private HostedLibrary() {}

  /** Which fixes a job's hosted functions lack, and how to get them, or null if there are none. */
  public static @Nullable String adviceOn(Store store, Submission running) {
    OptionalInt edition;
    try {
      edition = editionIn(store, running.code());
    } catch (IOException e) {
      return "its jar can't be read, so it is not known which fixes that lacks: " + e.getMessage();
    }
    List<String> lacked =
        LibraryFix.lackedBy(LibraryFix.Library.FLINK, edition.orElse(Integer.MAX_VALUE));
    return lacked.isEmpty()
        ? null
        : "the jar has an earlier release's reprise-flink, and so lacks these fixes: %s. To get them, build it with this release and run `reprise upgrade %s JAR`"
            .formatted(String.join("; ", lacked), running.name());
  }

  /** It reads only the names at the jar's end, and is empty if the jar lacks the library. */
  static OptionalInt editionIn(Store store, StoredObject jar) throws IOException {
    byte[] end = tail(store, jar, END_BYTES);
    int at = new String(end, ISO_8859_1).lastIndexOf(END_MARK);
    if (at < 0 || at + 16 > end.length) {
      throw new IOException(jar.name() + " does not end as a jar does");
    }
    long listed =
        Integer.toUnsignedLong(ByteBuffer.wrap(end).order(ByteOrder.LITTLE_ENDIAN).getInt(at + 12));
    String names = new String(tail(store, jar, listed + END_BYTES), ISO_8859_1);
    Matcher edition = EDITION.matcher(names);
    if (edition.find()) {
      return OptionalInt.of(Integer.parseInt(edition.group(1)));
    }
    return names.contains(FOLDER + "FlinkJob.class") ? OptionalInt.of(1) : OptionalInt.empty();
  }

  private static byte[] tail(Store store, StoredObject jar, long most) throws IOException {
    var bytes = ByteBuffer.allocate(Math.toIntExact(Math.min(jar.length(), most)));
    store.read(jar, jar.length() - bytes.capacity(), bytes);
    return bytes.array();
  }
}
