package dev.reprise.connect.sink;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.Compression;
import dev.reprise.formats.OutputFile;
import dev.reprise.store.Checked;
import dev.reprise.store.Content;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The file that a part becomes in a folder.
 *
 * @param inHeap bounds its output's files that have been made and not yet written
 */
record PartFile(Store store, OutgoingPart part, Compression compression, Semaphore inHeap)
    implements Content {
  /** All outputs share these, so nothing that can stall for one of them is done under one. */
  private static final Semaphore CONVERTING = new Semaphore(4);

  String name() {
    return name(part.name(), part.encoding(), compression);
  }

  /** Avro's files are compressed within, where its readers expect that. */
  static String name(String plain, @Nullable Encoding encoding, Compression compression) {
    return encoding instanceof Encoding.Avro ? plain : plain + compression.extension();
  }

  /** Whether it is the staged part, byte for byte. */
  boolean isAsStaged() {
    return part.encoding() == null && compression == Compression.NONE;
  }

  /** Whether the folder's server can make it from the staged part by itself. */
  boolean isCopiedWithin(Store folder) {
    return isAsStaged()
        && !part.object().isPiece()
        && folder.holder(name()).sharesServerWith(store.holder(part.object().name()));
  }

  @Override
  public void writeTo(Target target) throws IOException {
    if (isAsStaged()) {
      target.copy(store, part.object());
    } else {
      convert(() -> StagedOutput.read(store, part.object(), new ByteWriter()), target);
    }
  }

  /** The same, from the node's own copy of the part. */
  Content from(ByteBuffer[] own) {
    return target -> {
      if (isAsStaged()) {
        target.put(part.object().crc32c(), own);
      } else if (part.encoding() == null) {
        target.put(compression.apply(own));
      } else {
        convert(() -> join(own), target);
      }
    };
  }

  private interface Lines {
    Bytes read() throws IOException;
  }

  private void convert(Lines staged, Target target) throws IOException {
    inHeap.acquireUninterruptibly();
    try {
      int permits = part.encoding() instanceof Encoding.Registered ? 0 : 1;
      ByteBuffer file;
      CONVERTING.acquireUninterruptibly(permits);
      try {
        file = convert(staged.read());
      } finally {
        CONVERTING.release(permits);
      }
      target.put(file);
    } finally {
      inHeap.release();
    }
  }

  private ByteBuffer convert(Bytes lines) throws IOException {
    Encoding encoding = part.encoding();
    if (encoding == null) {
      return compression.apply(ByteBuffer.wrap(lines.array(), lines.from(), lines.length()));
    }
    var file = new OutputFile(encoding, part.name(), compression);
    part.pass(lines, file);
    return file.finish();
  }

  private static Bytes join(ByteBuffer[] pieces) {
    var all = ByteBuffer.allocate(Math.toIntExact(Checked.length(pieces)));
    for (ByteBuffer piece : pieces) {
      all.put(piece.duplicate());
    }
    return Bytes.of(all.array());
  }
}
