package dev.reprise.console;

import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.incident.search.Finder;
import dev.reprise.incident.search.KeyHistory;
import dev.reprise.incident.search.SearchTerms;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.Span;
import dev.reprise.replay.TimeParser;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.verify.NarratedEvent;
import dev.reprise.store.Store;
import dev.reprise.store.Temporary;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers one request that reads a pipeline's captures: a search, a key's history or a bundle. */
record CaptureRequest(Store store, PageAddress address, Site.Reply reply) {
  private static final int ROWS = 100;

  /** Each page of a search finds the earlier pages' lines again. */
  private static final int MOST_HITS = 10_000;

  /** A key's history goes on from a moment to both ends of what is retained. */
  private static final Duration ANY_DISTANCE = Duration.ofDays(36_500);

  record Search(
      String match, String at, List<Hit> hits, String summary, String more, String refusal) {}

  /**
   * Its links are empty if the line's epoch has no capture, and {@code history} if it has no key.
   */
  record Hit(Finder.Match found, String bundle, String history) {
    String committed() {
      return QuantityText.time(Instant.parse(found.time()).toEpochMilli());
    }
  }

  record Choice(String value, boolean chosen) {}

  /** {@code earlier} and {@code later} are links, or empty. */
  record KeyPage(
      List<Choice> operators,
      String key,
      String at,
      List<Event> events,
      List<String> notes,
      String earlier,
      String later,
      String refusal) {}

  /** {@code bundle} links to the key's whole epoch. */
  record Event(NarratedEvent moment, String time, String bundle, boolean focus) {}

  CaptureRequest {
    String refusal = Submission.refusalOfName(address.get("name"));
    if (refusal != null) {
      throw new IllegalArgumentException(refusal);
    }
  }

  private String pipeline() {
    return address.get("name");
  }

  void find() throws IOException {
    String match = SearchTerms.withoutBlankEnds(address.get("match"));
    List<Hit> hits = new ArrayList<>();
    String summary = "";
    String more = "";
    String refusal = "";
    try {
      Span span = Span.around(at(), Span.AROUND);
      if (!match.isEmpty()) {
        List<Finder.Match> found = new ArrayList<>();
        int shown = (int) Math.min(address.number("shown", 0), MOST_HITS);
        long newest =
            address.number("newest", Archive.open(store, pipeline()).history().lastEpoch());
        // A quote or a backslash in an id is escaped in the lines that have it.
        var query = new Finder.Query(match, true, List.of(), null, false, null, span, shown + ROWS);
        Finder.Summary result = Finder.findUpTo(newest, store, pipeline(), query, found::add);
        summary =
            result
                + span.reach().map(it -> "\n" + it + " Clear the time to search all.").orElse("");
        Set<String> keyed = keyedOperators(Archive.open(store, pipeline()));
        found.stream().skip(shown).forEach(it -> hits.add(hit(it, keyed)));
        if (result.limited() && found.size() < MOST_HITS) {
          more =
              PageAddress.link(
                  "find",
                  "name",
                  pipeline(),
                  "match",
                  match,
                  "at",
                  span.atMillis() == null ? "" : Instant.ofEpochMilli(span.atMillis()),
                  "newest",
                  newest,
                  "shown",
                  found.size());
        }
      }
    } catch (IllegalArgumentException | CannotVerify e) {
      refusal = String.valueOf(e.getMessage());
    }
    send(
        "find",
        "Search",
        refusal,
        new Search(match, address.get("at"), hits, summary, more, refusal));
  }

  private Hit hit(Finder.Match found, Set<String> keyed) {
    if (!found.status().equals("listed")) {
      return new Hit(found, "", "");
    }
    return new Hit(
        found,
        PageAddress.link("bundle", "name", pipeline(), "output", found.id()),
        !keyed.contains(found.operator())
            ? ""
            : PageAddress.link("key", "name", pipeline(), "output", found.id()) + "#focus");
  }

  void key() throws IOException {
    Archive archive = Archive.open(store, pipeline());
    KeyPage page;
    try {
      page =
          address.get("key").isEmpty() && address.get("output").isEmpty()
              ? form(archive, "")
              : history(archive, query(archive));
    } catch (IllegalArgumentException | CannotVerify e) {
      page = form(archive, String.valueOf(e.getMessage()));
    }
    send("key", "A key's history", page.refusal, page);
  }

  /** The form alone, as it was filled in. */
  private KeyPage form(Archive archive, String refusal) {
    return new KeyPage(
        operators(archive, address.get("operator")),
        address.get("key"),
        address.get("at"),
        List.of(),
        List.of(),
        "",
        "",
        refusal);
  }

  private static List<Choice> operators(Archive archive, String chosen) {
    return keyedOperators(archive).stream().map(it -> new Choice(it, it.equals(chosen))).toList();
  }

  /** The newest version's, and then those that upgrades have dropped. */
  private static Set<String> keyedOperators(Archive archive) {
    return archive.history().versions().reversed().stream()
        .flatMap(version -> version.plan().operators().stream())
        .filter(it -> it.keySchema() != null)
        .map(Plan.Operator::name)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private KeyHistory.Query query(Archive archive) throws CannotVerify {
    if (!address.get("output").isEmpty()) {
      return KeyHistory.Query.aroundOutput(archive, address.get("output"), ROWS);
    }
    KeyHistory.Page page =
        !address.get("before").isEmpty()
            ? new KeyHistory.Page(KeyHistory.Side.BEFORE, address.get("before"))
            : !address.get("after").isEmpty()
                ? new KeyHistory.Page(KeyHistory.Side.AFTER, address.get("after"))
                : null;
    String operator = address.get("operator");
    return new KeyHistory.Query(
        operator.isEmpty() ? null : operator,
        address.get("key"),
        Span.around(at(), ANY_DISTANCE),
        ROWS,
        page);
  }

  private KeyPage history(Archive archive, KeyHistory.Query query) throws CannotVerify {
    KeyHistory history = KeyHistory.read(store, pipeline(), query, Progress.NONE);
    String operator = Objects.requireNonNullElse(query.operator(), "");
    String key = history.key();
    KeyHistory.Page page = query.page();
    String focus = page != null && page.side() == KeyHistory.Side.AROUND ? page.event() : "";
    List<NarratedEvent> events = history.events();
    BiFunction<String, NarratedEvent, String> link =
        (side, of) ->
            PageAddress.link(
                "key", "name", pipeline(), "operator", operator, "key", key, side, of.id());
    return new KeyPage(
        operators(archive, operator),
        key,
        address.get("at"),
        events.stream().map(it -> event(it, key, it.id().equals(focus))).toList(),
        events.isEmpty()
            ? Stream.concat(Stream.of(history.absence()), history.notes().stream()).toList()
            : history.notes(),
        history.earlier() && !events.isEmpty() ? link.apply("before", events.getFirst()) : "",
        history.later() && !events.isEmpty() ? link.apply("after", events.getLast()) : "",
        "");
  }

  private Event event(NarratedEvent moment, String key, boolean focus) {
    return new Event(
        moment,
        moment.time() == null ? "" : QuantityText.time(moment.time()),
        PageAddress.link(
            "bundle",
            "name",
            pipeline(),
            "operator",
            moment.operator(),
            "key",
            key,
            "epoch",
            moment.epoch()),
        focus);
  }

  private @Nullable Instant at() {
    String at = address.get("at").strip();
    return at.isEmpty() ? null : TimeParser.parse(at, Clock.systemUTC());
  }

  void bundle() throws IOException, CannotVerify {
    try (var file = Temporary.file(".bundle")) {
      BundleFetcher.fetch(store, pipeline(), selection(), file.path(), Progress.NONE);
      var head = new Site.Head(200, "application/octet-stream", fileName());
      Files.copy(file.path(), reply.begin(head));
    }
  }

  private String fileName() {
    String what =
        !address.get("crash").isEmpty()
            ? "crash"
            : !address.get("output").isEmpty()
                ? address.get("output")
                : "%s-e%s-%.40s"
                    .formatted(
                        address.get("operator"), address.number("epoch", 0), address.get("key"));
    return pipeline() + "-" + what + ".bundle";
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

  private void send(String template, String title, String refusal, Object model)
      throws IOException {
    Pages.send(
        reply,
        refusal.isEmpty() ? 200 : 400,
        template,
        new Pages.Frame(title, pipeline(), false),
        model);
  }
}
