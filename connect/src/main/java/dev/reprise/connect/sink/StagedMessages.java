package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Sink;
import dev.reprise.data.bytes.BufferView;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.DecimalText;
import dev.reprise.data.record.MessageLines;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Gives one route's staged lines to a receiver as messages with ids, where they lie. */
final class StagedMessages {
  private final Sink.Receiver receiver;
  private final MessageLines.Reader line = new MessageLines.Reader();
  private final ByteWriter id = new ByteWriter();
  private final int idPrefixBytes;
  private final BufferView idView = new BufferView();
  private final BufferView keyView = new BufferView();
  private final BufferView valueView = new BufferView();
  private long count;
  private IntPredicate given = _ -> true;
  private int index;

  /** Each id is {@code ids} and then a count, from {@code first}. */
  StagedMessages(String ids, long first, Sink.Receiver receiver) {
    this.receiver = receiver;
    id.write(ids.getBytes(UTF_8));
    idPrefixBytes = id.size();
    count = first;
  }

  /** Passes on only some of the lines from here on, which are chosen by their index. */
  void only(IntPredicate lines) {
    given = lines;
    index = 0;
  }

  /** Returns the count that follows the last. */
  long passAll(Bytes lines) throws IOException {
    for (var in = new ByteReader().reset(lines.array(), lines.from(), lines.to());
        in.remaining() > 0; ) {
      passOne(in);
    }
    return count;
  }

  void passOne(ByteReader lines) throws IOException {
    line.read(lines);
    if (!given.test(index++)) {
      count++;
      return;
    }
    id.size(idPrefixBytes);
    DecimalText.write(count++, id);
    receiver.accept(
        idView.of(id),
        line.timestamp(),
        view(line.key(), keyView),
        line.headers(),
        view(line.value(), valueView));
  }

  private static @Nullable ByteBuffer view(@Nullable Bytes bytes, BufferView view) {
    return bytes == null ? null : view.of(bytes.array(), bytes.from(), bytes.to());
  }
}
