package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.RowFinder;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.RepairedState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A trial says nothing of what the code would read from places that were not recorded. */
class OtherUrlsTest {
  /** Looks each payment's price up in a table whose every price is the length of its name. */
  public static final class Priced extends Bank implements Connector {
    public record Item(String account) {}

    public record Price(long cents) {}

    @Override
    public void define(Pipeline pipeline) {
      var prices =
          pipeline
              .lookup("prices", Item.class, Price.class)
              .inTable(pipeline.parameter("prices", "priced://db/test"));
      var payments = pipeline.read("in", Bank.Payment.class).untimed();
      payments.map(Long.class, it -> prices.get(new Item(it.account())).cents()).writeTo("large");
      List.of("posted", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
    }

    @Override
    public String scheme() {
      return "priced";
    }

    @Override
    public RowFinder finder(Address address, RowSchema question, RowSchema row) {
      return new RowFinder() {
        @Override
        public List<String> find(List<Object> values) {
          return List.of("{\"cents\":" + address.place().length() + "}");
        }

        @Override
        public void close() {}
      };
    }
  }

  @TempDir Path dir;

  private Recording record() throws Exception {
    return pay(new Recording(dir, 1, Priced.class));
  }

  private static Recording pay(Recording run) throws Exception {
    return run.start(1, Set.of("in"))
        .feed(List.of(new Bank.Payment(1, "a", "b", 1, 1)))
        .commitAfter(1)
        .stop();
  }

  private static String attempt(Recording run, Answers answers, GivenUrls urls) throws Exception {
    return Trial.run(
            run.store,
            Recording.NAME,
            new Trial.Subject(null, answers, null, urls),
            EpochRange.fromEpoch(1),
            null,
            Progress.NONE)
        .toString();
  }

  @ParameterizedTest
  @CsvSource({
    "in?follow=true&rate=5, large?delivery=exactly-once, identical",
    "other?follow=true, large, the recording can't show",
    "in?follow=true&files=*.csv, large, the recording can't show",
    "in?follow=true&idle=never, large, the recording can't show",
    "in?follow=true&after=first, large, the recording can't show",
    "in?follow=true&idle=1s, large, would fall idle sooner",
    "in?follow=true, other, would write it to"
  })
  void anotherUrlIsIdenticalOnlyIfItChangesNoRecord(String in, String out, String said)
      throws Exception {
    try (var run = record()) {
      assertThat(
              attempt(
                  run,
                  new Answers(),
                  new GivenUrls(Map.of("in", dir + "/" + in), Map.of("large", dir + "/" + out))))
          .startsWith(said.equals("identical") ? said : "cannot verify")
          .contains(said);
    }
  }

  @Test
  void aRepairHandsItsNewUrlsOn() throws Exception {
    try (var run = record()) {
      run.append(new Entry.Stopped());
      Map<String, String> inputs = Map.of("in", dir + "/in?follow=true&idle=1s");
      var urls = new GivenUrls(inputs, run.history.version().submission().outputs());
      Path folder = Files.createDirectory(dir.resolve("mended"));
      Repair.run(
          run.store,
          Recording.NAME,
          new Trial.Subject(null, new Answers(), null, urls),
          EpochRange.fromEpoch(1),
          folder,
          null,
          Progress.NONE);
      assertThat(RepairedState.read(new DirectoryStore(folder)).urls())
          .isEqualTo(new GivenUrls(inputs, Map.of()));
    }
  }

  @Test
  void aLookupIsAnsweredOnlyFromItsOwnTable() throws Exception {
    Map<String, String> live = Map.of("prices", "priced://db/live-prices");
    try (var run = record()) {
      assertThat(attempt(run, new Answers().set(live), GivenUrls.NONE))
          .startsWith("cannot verify")
          .contains("did not ask that table");

      var given = new Answers().set(live);
      given.add("prices", new Priced.Item("a"), new Priced.Price(900));
      assertThat(attempt(run, given, GivenUrls.NONE)).contains("- 7", "+ 900");

      pay(run.restartWith(live));
      assertThat(attempt(run, new Answers(), GivenUrls.NONE)).startsWith("identical");
      assertThat(attempt(run, new Answers().set(live), GivenUrls.NONE))
          .contains("changes 1 published line", "- 7", "+ 14");
    }
  }
}
