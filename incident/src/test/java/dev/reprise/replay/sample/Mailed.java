package dev.reprise.replay.sample;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Format;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Message;
import dev.reprise.api.Pipeline;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Source;
import java.util.List;
import java.util.Optional;

/** Reads rows of CSV and a broker's messages, and writes messages. */
public class Mailed extends Bank {
  public record Deposit(String account, int amount) {}

  public record Held(int total) {}

  public record Counted(long total, Optional<Integer> last) {}

  @Override
  public void define(Pipeline pipeline) {
    var rows = pipeline.read("in", Deposit.class, Format.csv()).untimed();
    Format<Deposit> letters =
        Format.messages(
            Integer.class,
            Format.json(),
            (message, amount) ->
                new Deposit(message.keyText() + message.header("by"), amount == null ? 0 : amount));
    var mail = pipeline.read("mail", Deposit.class, letters).untimed();
    rows.writeTo("large", Format.csv());
    mail.writeTo(
        "running",
        Format.envelope(Format.json(), (it, to) -> to.key(it.account()).header("a", "b")));
    mail.writeTo("turnover");
    book(rows.union(mail).keyBy(Deposit::account));
  }

  void book(KeyedFlow<String, Deposit> deposits) {
    deposits
        .process(
            "ledger",
            Held.class,
            Held.class,
            (it, state, out) ->
                out.emit(state.set(new Held(state.orElse(new Held(0)).total() + it.amount()))))
        .writeTo("posted");
  }

  /** The next version, whose state has other bytes. */
  public static final class Counting extends Mailed {
    @Override
    void book(KeyedFlow<String, Deposit> deposits) {
      deposits
          .process(
              "ledger",
              Counted.class,
              Counted.class,
              (it, state, out) -> {
                long before = state.orElse(new Counted(0, Optional.empty())).total();
                out.emit(state.set(new Counted(before + it.amount(), Optional.of(it.amount()))));
              })
          .writeTo("posted");
    }
  }

  /** One partition, which has twenty more messages for each attempt. Each fifth is a tombstone. */
  public static final class Post implements Connector, Source {
    @Override
    public String scheme() {
      return "post";
    }

    @Override
    public Source source(Address address) {
      return this;
    }

    @Override
    public boolean bounded() {
      return false;
    }

    @Override
    public List<Partition> plan() {
      return List.of(new Partition("box-0", Cursor.START, Long.MAX_VALUE));
    }

    @Override
    public Reader open(Partition partition, Cursor from) {
      return new Reader() {
        private long next = from.offset();

        @Override
        public Status read(int limit, Receiver into) {
          for (int left = limit; left > 0 && next < from.offset() + 20; left--, next++) {
            byte[] value = next % 5 == 0 ? null : Long.toString(next).getBytes(UTF_8);
            var by = new Message.Header("by", Long.toString(next % 3).getBytes(UTF_8));
            into.message(next, new Message("a".getBytes(UTF_8), value, List.of(by), 1_000 + next));
          }
          return Status.CAUGHT_UP;
        }

        @Override
        public Cursor cursor() {
          return new Cursor(next, "a note");
        }
      };
    }
  }
}
