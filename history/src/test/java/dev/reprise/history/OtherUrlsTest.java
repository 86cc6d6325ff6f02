package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Lookup;
import dev.reprise.api.Pipeline;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.RowFinder;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.internal.Scripted;
import dev.reprise.incident.Recording;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import dev.reprise.store.Checked;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.RepairedState;
import java.io.ByteArrayOutputStream;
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

  /** Asks for a price that a float can't hold. */
  public static final class Rounded extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      Lookup<String, ? extends Number> prices =
          pipeline.parameter("type", "float").equals("float")
              ? pipeline
                  .lookup("prices", String.class, Float.class)
                  .calling(_ -> (float) 1234567.01)
              : pipeline.lookup("prices", String.class, Double.class).calling(_ -> 1234567.01);
      var payments = pipeline.read("in", Bank.Payment.class).untimed();
      payments.map(Double.class, it -> prices.get(it.account()).doubleValue()).writeTo("large");
      List.of("posted", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
    }
  }

  /** With the parameter {@code column}, it asks its table for that one. */
  public static final class Projected extends Bank implements Scripted {
    private String column;

    @Override
    public void define(Pipeline pipeline) {
      column = pipeline.parameter("column", "account");
      var payments = pipeline.read("in", Bank.Payment.class).untimed();
      List.of("large", "posted", "running", "turnover").forEach(payments::writeTo);
    }

    @Override
    public List<Part> parts() {
      return List.of();
    }

    @Override
    public Map<String, List<String>> neededColumns() {
      return Map.of("in", List.of(column));
    }
  }

  /** With the parameter {@code bytes}, it asks its files for that column as bytes. */
  public static final class AsBytes extends Bank implements Scripted {
    private String column;

    @Override
    public void define(Pipeline pipeline) {
      column = pipeline.parameter("bytes", "id");
      var payments = pipeline.read("in", Bank.Payment.class).untimed();
      List.of("large", "posted", "running", "turnover").forEach(payments::writeTo);
    }

    @Override
    public List<Part> parts() {
      return List.of();
    }

    @Override
    public Map<String, List<String>> byteColumns() {
      return Map.of("in", List.of(column));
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

  @ParameterizedTest
  @CsvSource({"id, identical", "account, cannot verify"})
  void whatMayHaveBeenRecordedAsTextIsNotTakenForBytes(String column, String verdict)
      throws Exception {
    try (var run = pay(new Recording(dir, 1, AsBytes.class))) {
      Path bundle = run.fetch(new Selection.Task("in", 1, 1, 0));
      assertThat(
              Replay.run(bundle, null, new Answers().set(Map.of("bytes", column)), null).toString())
          .startsWith(verdict);
    }
  }

  @Test
  void aRoundedAnswerIsNotGivenToAWiderType() throws Exception {
    try (var run = pay(new Recording(dir, 1, Rounded.class))) {
      assertThat(attempt(run, new Answers().set(Map.of("type", "double")), GivenUrls.NONE))
          .startsWith("cannot verify")
          .contains("narrower type");
    }
  }

  @Test
  void aReplayAndAKeptTestTakeNoAnswerOfAnotherTable(@TempDir Path project) throws Exception {
    Map<String, String> live = Map.of("prices", "priced://db/live-prices");
    try (var run = record()) {
      Path bundle = run.fetch(new Selection.Task("in", 1, 1, 0));
      assertThat(Replay.run(bundle, null, new Answers().set(live), null).toString())
          .startsWith("cannot verify")
          .contains("did not ask that table");

      Path answers =
          Files.writeString(
              dir.resolve("answers"),
              "{\"lookup\":\"prices\",\"question\":{\"account\":\"a\"},\"answer\":{\"cents\":900}}");
      List<String> files =
          Keeper.keep(
                  bundle,
                  null,
                  project,
                  new Keeper.Options("t", List.of(), answers, live),
                  Progress.NONE)
              .files();
      var printed = new ByteArrayOutputStream();
      Path jar =
          Files.write(
              dir.resolve("ran.jar"),
              Checked.read(run.store, run.history.version().submission().code()));
      Replay.run(
          Path.of(files.get(1)), jar, Answers.of(Path.of(files.getLast())).set(live), printed);
      assertThat(Path.of(files.get(2))).content().contains("900");
      assertThat(printed).hasToString("900\n");
    }
  }

  @Test
  void aReplayMakesNothingOfAColumnThatWasNotRecorded() throws Exception {
    try (var run = pay(new Recording(dir, 1, Projected.class))) {
      Path bundle = run.fetch(new Selection.Task("in", 1, 1, 0));
      assertThat(
              Replay.run(bundle, null, new Answers().set(Map.of("column", "amount")), null)
                  .toString())
          .startsWith("identical");
      assertThat(
              Replay.run(bundle, null, new Answers().set(Map.of("column", "tax")), null).toString())
          .startsWith("cannot verify")
          .contains("the column tax");
    }
  }
}
