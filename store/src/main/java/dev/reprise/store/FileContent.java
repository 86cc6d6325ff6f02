package dev.reprise.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Moves bytes between buffers and files with as little CPU as the buffers allow. */
final class FileContent {
  static final int PAGE = 4096;

  /** Below this, a second open costs more than bypassing the page cache saves. */
  private static final int LEAST_DIRECT_BYTES = 256 << 10;

  /** The JDK passes a heap buffer through a native one of its size, and keeps that for ever. */
  private static final int MOST_HEAP_BYTES = 256 << 10;

  /**
   * No call to a file system can be taken back, so a write that may be {@linkplain Abort aborted}
   * has only so much on its way to the device at a time.
   */
  private static final int ABORTABLE_BYTES = 256 << 10;

  private static final int BOUNCE_BYTES = 1 << 20;
  private static final Queue<ByteBuffer> BOUNCES = new ConcurrentLinkedQueue<>();

  private FileContent() {}

  /**
   * Creates {@code file} with this content and at most these permissions, and forces it to disk.
   */
  static void write(Path file, String permissions, ByteBuffer... content) throws IOException {
    var mode = PosixFilePermissions.fromString(permissions);
    try (var channel =
        FileChannel.open(
            file, Set.of(CREATE_NEW, WRITE), PosixFilePermissions.asFileAttribute(mode))) {
      long written = writeDirectly(file, content);
      long start = 0;
      long forced = written;
      for (ByteBuffer buffer : content) {
        long end = start + buffer.remaining();
        while (written < end) {
          if (Abort.isPossible() && written - forced >= ABORTABLE_BYTES) {
            channel.force(false);
            forced = written;
          }
          stopIfAborted();
          int length = (int) Math.min(end - written, MOST_HEAP_BYTES);
          int from = buffer.position() + (int) (written - start);
          written += channel.write(buffer.slice(from, length), written);
        }
        start = end;
      }
      channel.force(true);
    }
  }

  /** Fills {@code into} from {@code offset} on, or reads to the end, and returns the count. */
  static int read(FileChannel channel, long offset, ByteBuffer into) throws IOException {
    int total = 0;
    while (into.hasRemaining()) {
      ByteBuffer piece = into.slice(into.position(), Math.min(into.remaining(), MOST_HEAP_BYTES));
      int count = channel.read(piece, offset + total);
      if (count < 0) {
        break;
      }
      into.position(into.position() + count);
      total += count;
    }
    return total;
  }

  /** The longest start of the content that lies in whole pages of native memory. */
  static ByteBuffer[] wholePages(ByteBuffer... content) {
    List<ByteBuffer> pages = new ArrayList<>();
    for (ByteBuffer buffer : content) {
      if (!buffer.isDirect() || buffer.alignmentOffset(buffer.position(), PAGE) != 0) {
        break;
      }
      pages.add(buffer.slice(buffer.position(), buffer.remaining() & -PAGE));
      if (buffer.remaining() % PAGE != 0) {
        break;
      }
    }
    return pages.toArray(ByteBuffer[]::new);
  }

  /** Writes whole pages straight to the device, and returns how many bytes went that way. */
  private static long writeDirectly(Path file, ByteBuffer[] content) {
    long length = Checked.length(content) & -PAGE;
    if (length < LEAST_DIRECT_BYTES) {
      return 0;
    }
    try (var channel = FileChannel.open(file, WRITE, ExtendedOpenOption.DIRECT)) {
      writeAll(channel, wholePages(content));
      if (channel.position() < length) {
        bounce(content, channel);
      }
      return length;
    } catch (IOException | UnsupportedOperationException _) {
      // Not every file system takes O_DIRECT. A real fault or an abort recurs in the ordinary
      // write.
      return 0;
    }
  }

  /**
   * Writes the remaining whole pages by way of aligned memory, for far less than the page cache.
   */
  private static void bounce(ByteBuffer[] content, FileChannel channel) throws IOException {
    ByteBuffer bounce = BOUNCES.poll();
    if (bounce == null) {
      bounce = Arena.ofAuto().allocate(BOUNCE_BYTES, PAGE).asByteBuffer();
    }
    long skip = channel.position();
    for (ByteBuffer buffer : content) {
      int at = buffer.position() + (int) Math.min(skip, buffer.remaining());
      skip -= at - buffer.position();
      while (at < buffer.limit()) {
        int count = Math.min(bounce.remaining(), buffer.limit() - at);
        bounce.put(buffer.slice(at, count));
        at += count;
        if (!bounce.hasRemaining()) {
          drain(bounce, channel);
        }
      }
    }
    drain(bounce, channel);
    BOUNCES.add(bounce);
  }

  private static void drain(ByteBuffer bounce, FileChannel channel) throws IOException {
    writeAll(channel, bounce.limit(bounce.position() & -PAGE).rewind());
    bounce.clear();
  }

  private static void writeAll(FileChannel channel, ByteBuffer... pages) throws IOException {
    for (ByteBuffer buffer : pages) {
      while (buffer.hasRemaining()) {
        if (Abort.isPossible()) {
          stopIfAborted();
          int length = Math.min(buffer.remaining(), ABORTABLE_BYTES);
          buffer.position(
              buffer.position() + channel.write(buffer.slice(buffer.position(), length)));
        } else {
          channel.write(pages);
        }
      }
    }
  }

  private static void stopIfAborted() throws IOException {
    if (Abort.isWanted()) {
      throw new IOException("the write was aborted");
    }
  }
}
