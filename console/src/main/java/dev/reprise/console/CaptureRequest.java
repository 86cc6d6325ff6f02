package dev.reprise.console;

import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.Span;
import dev.reprise.replay.TimeParser;
import dev.reprise.replay.fetch.BundleFetcher;
import dev.reprise.replay.search.Finder;
import dev.reprise.replay.search.KeyHistory;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.verify.NarratedEvent;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers one request that reads a pipeline's captures: a search, a key's history or a bundle. */
record CaptureRequest(Store store, PageAddress address, Site.Reply reply) {
  private static final int ROWS = 100;

  record Search(String match, String at, List<Hit> hits, String summary) {}

  /** {@code bundle} is a link, or empty if the line's epoch has no capture. */
  record Hit(Finder.Match found, String bundle) {}

  record Choice(String value, boolean chosen) {}

  record KeyPage(
      List<Choice> operators, String key, String at, List<Event> events, List<String> notes) {}

  /** {@code bundle} links to the key's whole epoch. */
  record Event(NarratedEvent moment, String time, String bundle) {}

  CaptureRequest {
    String refusal = Submission.refusalOfName(address.get("name"));
    if (refusal != null) {
      throw new IllegalArgumentException(refusal);
    }
  }

  private String pipeline() {
    return address.get("name");
  }

  void find() throws IOException, CannotVerify {
    String match = address.get("match");
    List<Hit> hits = new ArrayList<>();
    String summary = "";
    if (!match.isEmpty()) {
      var query = new Finder.Query(match, at(), ROWS);
      summary = Finder.find(store, pipeline(), query, found -> hits.add(hit(found))).toString();
    }
    send("find", "Search", new Search(match, address.get("at"), hits, summary));
  }

  private Hit hit(Finder.Match found) {
    boolean listed = found.status().equals("listed");
    return new Hit(
        found, listed ? PageAddress.link("/bundle", "name", pipeline(), "output", found.id()) : "");
  }

  void key() throws IOException, CannotVerify {
    String operator = address.get("operator");
    String key = address.get("key");
    List<Choice> operators =
        Archive.open(store, pipeline()).history().version().plan().operators().stream()
            .filter(it -> it.keySchema() != null)
            .map(it -> new Choice(it.name(), it.name().equals(operator)))
            .toList();
    List<Event> events = List.of();
    List<String> notes = List.of();
    if (!key.isEmpty()) {
      var span = Span.around(at(), Span.AROUND);
      var query = new KeyHistory.Query(operator.isEmpty() ? null : operator, key, span, ROWS);
      KeyHistory history = KeyHistory.read(store, pipeline(), query, Progress.NONE);
      events = history.events().stream().map(moment -> event(moment, key)).toList();
      notes =
          events.isEmpty()
              ? Stream.concat(Stream.of(history.absence()), history.notes().stream()).toList()
              : history.notes();
    }
    send("key", "A key's history", new KeyPage(operators, key, address.get("at"), events, notes));
  }

  private Event event(NarratedEvent moment, String key) {
    return new Event(
        moment,
        moment.time() == null ? "" : QuantityText.time(moment.time()),
        PageAddress.link(
            "/bundle",
            "name",
            pipeline(),
            "operator",
            moment.operator(),
            "key",
            key,
            "epoch",
            moment.epoch()));
  }

  private @Nullable Instant at() {
    String at = address.get("at").strip();
    return at.isEmpty() ? null : TimeParser.parse(at, Clock.systemUTC());
  }

  void bundle() throws IOException, CannotVerify {
    Path file = Files.createTempFile("reprise-", ".bundle");
    try {
      BundleFetcher.fetch(store, pipeline(), selection(), file, Progress.NONE);
      var head = new Site.Head(200, "application/octet-stream", pipeline() + ".bundle");
      Files.copy(file, reply.begin(head));
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private Selection selection() {
    if (!address.get("crash").isEmpty()) {
      return new Selection.Crash();
    }
    if (!address.get("output").isEmpty()) {
      return new Selection.Output(address.get("output"));
    }
    long epoch = address.number("epoch", 0);
    return new Selection.Key(address.get("operator"), epoch, epoch, address.get("key"));
  }

  private void send(String template, String title, Object model) throws IOException {
    Pages.send(reply, 200, template, new Pages.Frame(title, pipeline(), false), model);
  }
}
