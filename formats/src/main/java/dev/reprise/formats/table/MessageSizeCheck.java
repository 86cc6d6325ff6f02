package dev.reprise.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.reprise.api.Message;
import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.Sink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.GZIPOutputStream;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.xxhash.XXHashFactory;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyOutputStream;

/** Holds messages to a limit of {@link ColumnLimit.Measure#MESSAGE_BYTES}. */
final class MessageSizeCheck {
  private static final int HEADER_BYTES = 10;

  /** How many times its staged line a message may be, as when a digit becomes a wide decimal. */
  private static final int MOST_GROWTH = 16;

  private final String output;
  private final UnaryOperator<Sink.Receiver> finisher;
  private final String setting;
  private final String compression;
  private final long most;
  private Sink.@Nullable Receiver finishing;

  MessageSizeCheck(String output, UnaryOperator<Sink.Receiver> finisher, ColumnLimit limit) {
    this.output = output;
    this.finisher = finisher;
    setting = limit.type();
    compression = limit.path().getFirst();
    most = limit.below().longValue() - 1;
  }

  boolean surelyFits(long stagedBytes) {
    return stagedBytes * MOST_GROWTH <= most;
  }

  void check(Message staged) {
    if (finishing == null) {
      finishing = finisher.apply((_, message) -> checkFinished(message));
    }
    try {
      finishing.accept("", staged);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkFinished(Message message) throws IOException {
    List<byte[]> parts = new ArrayList<>(List.of(orEmpty(message.key()), orEmpty(message.value())));
    for (Message.Header header : message.headers()) {
      parts.add(header.name().getBytes(UTF_8));
      parts.add(orEmpty(header.value()));
    }
    long framing = (long) HEADER_BYTES * message.headers().size();
    long bytes = framing + parts.stream().mapToLong(it -> it.length).sum();
    if (bytes > most && !compression.equals("none")) {
      bytes = framing + compressedBytes(parts);
    }
    if (bytes > most) {
      throw new IllegalArgumentException(
          "the output '%s' can't hold a message of %s bytes, since %s leaves room for %s. Raise that or change the code, and then run `reprise upgrade`"
              .formatted(output, bytes, setting, most));
    }
  }

  private static byte[] orEmpty(byte @Nullable [] bytes) {
    return bytes == null ? new byte[0] : bytes;
  }

  private long compressedBytes(List<byte[]> parts) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (OutputStream out =
        switch (compression) {
          case "gzip" -> new GZIPOutputStream(compressed);
          case "zstd" -> new ZstdOutputStreamNoFinalizer(compressed);
          case "lz4" -> lz4(compressed);
          default -> new SnappyOutputStream(compressed);
        }) {
      for (byte[] part : parts) {
        out.write(part);
      }
    }
    return compressed.size();
  }

  /** It has Kafka's blocks, and uses no native code. */
  private static OutputStream lz4(OutputStream out) throws IOException {
    return new LZ4FrameOutputStream(
        out,
        LZ4FrameOutputStream.BLOCKSIZE.SIZE_64KB,
        -1,
        LZ4Factory.safeInstance().fastCompressor(),
        XXHashFactory.safeInstance().hash32(),
        LZ4FrameOutputStream.FLG.Bits.BLOCK_INDEPENDENCE);
  }
}
