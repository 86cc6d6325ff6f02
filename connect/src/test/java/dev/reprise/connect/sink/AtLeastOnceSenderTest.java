package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Sink;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.effects.DeclaredLookup;
import dev.reprise.effects.Outside;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A buffer that fills in the middle of an event is sent as if there were no event. */
class AtLeastOnceSenderTest {
  private static final Bytes LINE = Bytes.of("{}\n".getBytes(UTF_8));

  private final Outside event =
      new Outside() {
        @Override
        protected long event() {
          return 0;
        }

        @Override
        protected long millis() {
          return 0;
        }

        @Override
        protected Answer answer(DeclaredLookup<?, ?> lookup, Question question) {
          throw new AssertionError();
        }
      };

  @AfterEach
  void leave() {
    event.leave();
  }

  @Test
  void theSinkIsOutsideTheEvent() throws IOException {
    List<Outside> seen = new ArrayList<>();
    AtLeastOnceSender sender = sender((_, _) -> seen.add(Outside.stepOut()));
    event.enter();
    sender.send(LINE, "id");
    assertThat(seen).containsExactly((Outside) null);
    assertThat(Outside.stepOut()).isSameAs(event);
  }

  @Test
  void aFailureIsKeptFromTheEventAndFailsWhateverComesAfterIt() throws IOException {
    List<String> given = new ArrayList<>();
    AtLeastOnceSender sender =
        sender((id, _) -> {
          given.add(id);
          throw new IOException("503");
        });
    event.enter();
    sender.send(LINE, "id");
    sender.send(LINE, "id");
    event.leave();
    assertThatThrownBy(() -> sender.send(LINE, "id")).hasMessageContaining("503");
    assertThatThrownBy(sender::endEpoch).hasMessageContaining("503");
    assertThat(given).containsExactly("id0");
  }

  private static AtLeastOnceSender sender(Sink.Receiver receiver) throws IOException {
    class Direct implements Sink, Sink.Writer {
      @Override
      public void publish(Output output) {
        throw new AssertionError();
      }

      @Override
      public Writer writer() {
        return this;
      }

      @Override
      public void accept(String id, Message message) throws IOException {
        receiver.accept(id, message);
      }

      @Override
      public void flush() {}
    }
    return new AtLeastOnceSender(new Direct(), "p-1", null);
  }
}
