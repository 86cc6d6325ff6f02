package dev.reprise.incident.trial;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.replay.EventId;
import dev.reprise.replay.OutputId;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.replay.verify.Pairing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The sum of what other code changes.
 *
 * @param events how many of production's were compared
 * @param skipped how many of production's were not, since the code threw
 * @param changed how many events differ
 * @param carried how many others only kept a state that already differed
 * @param thrown each exception that the code threw, which ended a task's replay
 * @param unverified the operators behind a change whose own changes the chain can't show
 * @param fetchedFor the id that the bundle was fetched for
 * @param focus what changes in that event, if anything does
 * @param line what that does to the very line, if the bundle was fetched for one
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ChangeTally(
    long events,
    long skipped,
    long changed,
    long carried,
    List<Row> rows,
    List<String> thrown,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unverified,
    @Nullable String fetchedFor,
    @Nullable EventChange focus,
    @Nullable Line line) {
  public enum Line {
    UNCHANGED,
    CHANGED,
    /** Its event wrote several lines to that output, and some of them change. */
    PERHAPS_CHANGED,
    /** Its operator is behind a change, and the chain lacks some of its input. */
    UNVERIFIED;

    private static Line of(OutputId id, HandledEvent was, EventChange change) {
      String output = was.writes().routes().get(id.route()).target();
      long written =
          was.event().outputs().stream()
              .filter(it -> was.route(it).target().equals(output))
              .count();
      long changed =
          change.items().stream()
              .filter(it -> it.of().equals(output) && it.kind() != EventChange.Kind.ADDED)
              .count();
      return changed == 0 ? UNCHANGED : changed >= written ? CHANGED : PERHAPS_CHANGED;
    }
  }

  private static final int THROWN_SHOWN = 5;

  /**
   * The changes to one operator's states, or to its records for one destination.
   *
   * @param of as in {@link EventChange.Item}
   * @param fields how often each changes, with any index left out of its path
   * @param example the first such change
   */
  public record Row(
      String operator,
      String of,
      long changed,
      long added,
      long removed,
      Map<String, Long> fields,
      EventChange example) {
    private Row plus(Row other) {
      Map<String, Long> all = new TreeMap<>(fields);
      other.fields.forEach((path, count) -> all.merge(path, count, Long::sum));
      return new Row(
          operator,
          of,
          changed + other.changed,
          added + other.added,
          removed + other.removed,
          all,
          example);
    }

    @Override
    public String toString() {
      String paths =
          fields.entrySet().stream()
              .limit(12)
              .map(it -> String.format(Locale.ROOT, "%s %,d", it.getKey(), it.getValue()))
              .collect(joining(", "));
      return String.format(
              Locale.ROOT,
              "%s %s: %,d changed%s",
              operator,
              of.equals(EventChange.STATE) ? of : "to " + of,
              changed,
              paths.isEmpty() ? "" : " (" + paths + ")")
          + (added + removed == 0
              ? ""
              : String.format(Locale.ROOT, ", %,d added, %,d removed", added, removed));
    }
  }

  /** Takes changes from any thread. */
  static final class Builder {
    /** An index, or a map's key as JSON. */
    private static final Pattern INDEX =
        Pattern.compile("\\[(\"([^\"\\\\]|\\\\.)*+\"|[^\"\\]])*+]");

    private final Map<List<String>, Row> rows = new LinkedHashMap<>();
    private final List<String> thrown = new ArrayList<>();
    private final List<String> unverified = new ArrayList<>();
    private final Contents.@Nullable Focus fetchedFor;
    private final @Nullable String focusId;
    private @Nullable EventChange focus;
    private @Nullable Line line;
    private long events;
    private long skipped;
    private long changed;
    private long carried;

    /** By operator and key, how the last event that differed left the state. */
    private final Map<List<Object>, EventChange.Item> states = new HashMap<>();

    Builder(Contents.@Nullable Focus fetchedFor) {
      this.fetchedFor = fetchedFor;
      this.focusId = fetchedFor == null ? null : EventId.of(fetchedFor).toString();
    }

    /**
     * Empty if the two sides' bytes differ only because a type has changed, or only in state that
     * differed before the event.
     */
    Optional<EventChange> add(Pairing.Pair pair) {
      return Optional.ofNullable(EventChange.of(pair))
          .map(it -> withoutCarriedState(it, pair))
          .map(it -> add(it, pair.was()));
    }

    private synchronized @Nullable EventChange withoutCarriedState(
        EventChange change, Pairing.Pair pair) {
      HandledEvent was = pair.was();
      HandledEvent is = pair.is();
      if (was == null || is == null) {
        return change;
      }
      List<EventChange.Item> items = new ArrayList<>();
      for (EventChange.Item item : change.items()) {
        EventChange.Item before =
            item.of().equals(EventChange.STATE)
                ? states.put(
                    List.of(change.operator(), String.valueOf(change.key())), item.inBrief())
                : null;
        boolean wasEqual = was.before() != null && was.before().equals(is.before());
        Optional.ofNullable(before == null || wasEqual ? item : item.since(before))
            .ifPresent(items::add);
      }
      carried += items.isEmpty() ? 1 : 0;
      return items.isEmpty() ? null : change.with(items);
    }

    private synchronized EventChange add(EventChange change, @Nullable HandledEvent was) {
      changed++;
      if (fetchedFor != null && was != null && change.id().equals(focusId)) {
        focus = change;
        line =
            EventId.parse(fetchedFor.id()) == null
                ? Line.of(OutputId.parse(fetchedFor.id()), was, change)
                : null;
      }
      for (EventChange.Item item : change.items()) {
        if (!item.of().equals(EventChange.INPUT)) {
          Map<String, Long> fields = new HashMap<>();
          item.fields().forEach(it -> fields.put(INDEX.matcher(it.path()).replaceAll("[]"), 1L));
          var row =
              new Row(
                  change.operator(),
                  item.of(),
                  is(item, EventChange.Kind.CHANGED),
                  is(item, EventChange.Kind.ADDED),
                  is(item, EventChange.Kind.REMOVED),
                  fields,
                  change);
          rows.merge(List.of(change.operator(), item.of()), row, Row::plus);
        }
      }
      return change;
    }

    private static int is(EventChange.Item item, EventChange.Kind kind) {
      return item.kind() == kind ? 1 : 0;
    }

    synchronized void ran(EventChanges.Ran ran) {
      events += ran.events();
      skipped += ran.skipped();
      unverified.addAll(ran.unverified());
      if (fetchedFor != null && unverified.contains(EventId.of(fetchedFor).operator())) {
        focus = null;
        line = Line.UNVERIFIED;
      }
      if (ran.thrown() != null) {
        thrown.add(ran.thrown());
      }
    }

    synchronized ChangeTally build() {
      return new ChangeTally(
          events,
          skipped,
          changed,
          carried,
          List.copyOf(rows.values()),
          List.copyOf(thrown),
          List.copyOf(unverified),
          fetchedFor == null ? null : fetchedFor.id(),
          focus,
          line);
    }
  }

  @Override
  public String toString() {
    List<String> lines = new ArrayList<>();
    String changes = "This code changes " + Plurals.of(changed, "event");
    lines.add(
        skipped == 0
            ? String.format(Locale.ROOT, "%s; production had %,d.", changes, events)
            : String.format(
                Locale.ROOT,
                "%s of the %,d that were compared. Production had %,d; the rest were left out once"
                    + " the code had thrown.",
                changes,
                events,
                events + skipped));
    rows.forEach(row -> lines.add("  " + row));
    if (carried > 0) {
      lines.add(
          "That state still differs at %s, with the same outputs."
              .formatted(Plurals.of(carried, "other event")));
    }
    thrown.stream().limit(THROWN_SHOWN).forEach(it -> lines.add("It throws " + it));
    if (thrown.size() > THROWN_SHOWN) {
      lines.add("It throws " + Plurals.of(thrown.size() - THROWN_SHOWN, "more time") + ".");
    }
    if (!unverified.isEmpty()) {
      lines.add(
          "The results of %s are unverified and left out. They lie behind a change, and the chain does not have all that leads there from one epoch on."
              .formatted(String.join(" and ", unverified)));
    }
    // What is wrong about an input usually lies in the events that it led to.
    if (fetchedFor != null && (focus != null || EventId.parse(fetchedFor) == null)) {
      String finding =
          focus != null
              ? switch (Objects.requireNonNullElse(line, Line.CHANGED)) {
                case CHANGED, UNVERIFIED -> "It changes %s, which the bundle was fetched for:";
                case UNCHANGED ->
                    "It does not change %s, which the bundle was fetched for, but only the event"
                        + " that wrote it:";
                case PERHAPS_CHANGED ->
                    "It changes only some of the lines that were written with %s, which the bundle"
                        + " was fetched for:";
              }
              : skipped == 0 && line != Line.UNVERIFIED
                  ? "It does not change %s, which the bundle was fetched for."
                  : "It is not known whether it changes %s, which the bundle was fetched for.";
      lines.add(finding.formatted(fetchedFor));
      lines.addAll(
          focus == null ? List.of() : focus.items().stream().map(it -> "  " + it).toList());
    }
    return String.join("\n", lines);
  }
}
