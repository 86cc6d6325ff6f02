package dev.reprise.engine.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.internal.CurrentPartition;
import dev.reprise.api.internal.Scripted;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogEntry.Lines.Then;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Rule;
import dev.reprise.effects.AnswerPending;
import dev.reprise.effects.Redirected;
import dev.reprise.effects.UserMetrics;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.InputUses;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.EmitterChain;
import dev.reprise.engine.output.Outbox;
import dev.reprise.engine.output.Stamps;
import dev.reprise.formats.Formats;
import dev.reprise.formats.SetAside;
import dev.reprise.formats.decoding.RecordLines;
import dev.reprise.formats.decoding.SourceDecoder;
import dev.reprise.formats.skeleton.LinePacker;
import dev.reprise.formats.skeleton.SkeletonLearner;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.ShortRows;
import dev.reprise.store.manifest.SourceNotes;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decodes lines and keeps each partition's position and watermark. */
public final class SourceTask implements Task {
  /** Handles the line at the cursor, and returns the watermark that it allows. */
  interface LineHandler {
    long handle(ByteReader line);
  }

  private final Plan.Operator operator;
  private final Map<Integer, Position> positions = new TreeMap<>();
  private final NavigableSet<Position> furthestBehindFirst =
      new TreeSet<>(
          Comparator.comparingLong(Position::watermark)
              .thenComparingLong(Position::lines)
              .thenComparingInt(Position::partition));
  private final Outbox outbox;
  private final SourceDecoder<?> decoder;
  private final LineHandler handler;
  private final @Nullable DeadLetters deadLetters;
  private final ByteReader in = new ByteReader();
  private final boolean timed;

  /** A script gives its tombstones the time 0, and those keep no partition awake. */
  private final boolean scripted;

  private final boolean explainsLines;
  private final boolean readsCsv;
  private @Nullable ShortRows shortRows;
  private final long watermarkDelay;
  private final @Nullable FutureTimes futureTimes;
  private final boolean anotherMayBeAhead;
  private long watermark;
  private long highest = Long.MIN_VALUE;
  private LongSupplier others = () -> Long.MIN_VALUE;
  private LongSupplier committed = () -> Long.MIN_VALUE;
  private @Nullable LongSupplier inForce;

  /** A record that lies in the future. Only a later one can say if that is wrong. */
  private record Doubted(LogEntry.Lines line, long time) {}

  /** By partition, its first record. */
  private final Map<Integer, Doubted> doubted = new HashMap<>();

  /** The record whose leap is in doubt, while no barrier has passed it. */
  private record Leaper(String partition, Doubted record, long followed) {}

  private final boolean judgesLeaps;
  private @Nullable ClockLeaps leaps;
  private @Nullable Leaper leaper;

  /** Whether lines are being handled whose times alone decide the watermark. */
  private boolean readingAlone;

  /** The watermark of the partition that is being read, before the current line. */
  private long partitionWatermark;

  /** Whether a line's records go ahead of the watermark that it allows, as they do on Flink. */
  private final boolean watermarkFollows;

  private boolean sawATime;

  private @Nullable IntToLongFunction spacing;

  public SourceTask(Dataflow dataflow, Plan plan, LogHeader start) {
    var chain = new EmitterChain(dataflow, plan, start);
    if (!(chain.stage.logic() instanceof Logic.Source<?> source)) {
      throw new IllegalArgumentException("in this code, " + start.operator() + " is not a source");
    }
    this.operator = plan.operator(start.operator());
    this.outbox = chain.outbox;
    this.decoder = decoder(source, dataflow, operator, start);
    decoder.onSkippedTombstone(UserMetrics.counter("skipped-tombstones")::increment);
    this.explainsLines = start.follows(Rule.DECODING) && operator.encoding() == null;
    this.readsCsv = operator.encoding() instanceof Encoding.Csv;
    var eventTime = source.eventTime();
    this.timed = eventTime != null;
    this.scripted = Scripted.class.isAssignableFrom(dataflow.definedBy());
    this.watermarkDelay =
        eventTime == null
            ? 0
            : start.hasOldRules() ? eventTime.lagMillis() : eventTime.watermarkDelay();
    this.futureTimes =
        eventTime == null || eventTime.allowsFutureTimes() || start.hasOldRules()
            ? null
            : new FutureTimes();
    this.judgesLeaps = futureTimes != null && start.follows(Rule.CLOCK_LEAPS);
    this.watermarkFollows =
        Rule.WATERMARK_AFTER_RECORD.isIn(Math.min(operator.rules(), start.rules()))
            && dataflow.leadsToHostedTimers(plan, operator.name());
    this.anotherMayBeAhead =
        dataflow.stages().stream()
            .anyMatch(it ->
                it.logic() instanceof Logic.Source<?> other
                    && other.eventTime() != null
                    && other.eventTime().allowsFutureTimes());
    LineHandler once =
        chain.specialized.create(
            LineLogic.class,
            decoder.plain(),
            decoder.any(),
            eventTime,
            watermarkDelay,
            outbox,
            chain.linkResults());
    this.handler = chain.remaking == null ? once : new RemakingLines(once, chain.remaking);
    Logic.DeadLetters rule = source.deadLetters();
    this.deadLetters =
        rule == null
            ? null
            : new DeadLetters(
                operator.name(), rule, handler, chain.linkWriter(rule.steps().getFirst()));
    this.watermark = start.watermark();
    outbox.stampWith(this::stamp);
    start.positions().forEach(this::moveTo);
    raiseWatermark();
  }

  private static <T> SourceDecoder<T> decoder(
      Logic.Source<T> source, Dataflow dataflow, Plan.Operator operator, LogHeader start) {
    return new SourceDecoder<>(
        source.format(),
        source.inputType(),
        start.rules(),
        type -> SkeletonLearner.of(dataflow.definedBy(), start.pipeline(), start.operator(), type),
        Formats.decoders(start.rules(), InputUses.of(dataflow, operator)));
  }

  /** What packs its lines for a log, as it decodes them. */
  public LinePacker packer() {
    return decoder.packer();
  }

  /** Has event times checked against the real clock, as production does and a replay must not. */
  public SourceTask refusingFutureTimes() {
    if (futureTimes != null) {
      futureTimes.clock = System::currentTimeMillis;
      futureTimes.live = true;
    }
    return this;
  }

  /** Has them checked against the recorded clock, for the record that production stopped at. */
  public void refuseAsRecorded(String exception) {
    if (judgesLeaps) {
      leaps = ClockLeaps.after(exception, watermarkDelay);
    }
    if (futureTimes != null) {
      futureTimes.clock = Redirected::currentTimeMillis;
    }
  }

  /** Has production look for times that are hours ahead, going on from the input's snapshots. */
  public void judgeLeaps(
      List<TaskSnapshot> restored,
      Supplier<List<TaskSnapshot>> lastCommit,
      Supplier<String> lastCrash) {
    if (judgesLeaps) {
      leaps = new ClockLeaps(System::currentTimeMillis, lastCommit, watermarkDelay);
      leaps.restore(restored, lastCrash);
    }
  }

  /** For its snapshot. A record that this commits can no longer be set aside. */
  public SourceNotes notesAtBarrier(boolean loading) {
    leaper = null;
    return leaps == null
        ? new SourceNotes(loading, false, null)
        : new SourceNotes(loading, leaps.isLive(), leaps.doubted());
  }

  /** Gives the {@link #lastWatermark} that it had on another node. */
  public void hadReached(long lastWatermark) {
    highest = Math.max(highest, lastWatermark);
  }

  /** Gives the watermark of the input's other partitions, as far as this task's runner knows it. */
  public void compareNewPartitionsWith(LongSupplier watermark) {
    others = watermark;
  }

  /** Gives the input's committed watermark, since that of its consumers may be another input's. */
  public void askBeforeRefusing(LongSupplier watermark) {
    committed = watermark;
  }

  /** Gives the watermark that the whole input, or a consumer of it, is known to have reached. */
  public void refuseToBeLateFor(LongSupplier watermark) {
    inForce = watermark;
  }

  @Override
  public void apply(LogEntry.Cause cause) {
    if (!(cause instanceof LogEntry.Lines chunk)
        || (chunk.name().isEmpty() && !positions.containsKey(chunk.partition()))) {
      throw new Malformed("a source's log has an entry that is not from one of its partitions");
    }
    Position before = positions.get(chunk.partition());
    String name = before == null ? chunk.name() : before.nameIn(operator);
    long reached = before == null ? Long.MIN_VALUE : before.watermark();
    outbox.enter();
    Bytes bytes = chunk.lines();
    decoder.begin(chunk.context(), bytes);
    in.reset(bytes.array(), bytes.from(), bytes.to());
    long eventsBefore = outbox.events();
    boolean ordered = chunk.then() != Then.UNORDERED;
    long held = chunk.then() == Then.RAISED ? Math.max(reached, chunk.offset()) : reached;
    readingAlone = ordered && watermarkDelay > 0 && isAlone(chunk.partition());
    if (scripted) {
      byte[] id = name.getBytes(UTF_8);
      CurrentPartition.set(ordered ? Keys.hash(id, 0, id.length) : CurrentPartition.UNORDERED);
    }
    reached = handleLines(name, chunk, held);
    readingAlone = false;
    highest = Math.max(highest, EndOfInput.last(ordered ? reached : held));
    decoder.end();
    long line = chunk.firstLine() + outbox.events() - eventsBefore;
    moveTo(
        new Position(
            chunk.partition(),
            name,
            chunk.offset() + bytes.length(),
            null,
            line - 1,
            chunk.then() == Then.ENDED ? Long.MAX_VALUE : ordered ? reached : held,
            chunk.then() == Then.IDLE || chunk.then() == Then.GONE));
    raiseWatermark();
    if (chunk.then() == Then.GONE) {
      positions.remove(chunk.partition());
    }
  }

  /**
   * Says how far each line of the next causes lies beyond their first, since a bundle may lack
   * lines between them. Null means that none is missing.
   */
  public void spaceLines(@Nullable IntToLongFunction distances) {
    spacing = distances;
  }

  /**
   * Returns the partition's watermark after the lines. The loop has a method to itself, so that it
   * keeps its compiled code when something new happens to a partition.
   */
  private long handleLines(String name, LogEntry.Lines chunk, long reached) {
    sawATime = false;
    long passed =
        inForce == null
            ? Long.MIN_VALUE
            : Math.max(EndOfInput.last(watermark), inForce.getAsLong());
    ClockLeaps judge = chunk.then() == Then.UNORDERED || in.remaining() == 0 ? null : leaps;
    if (judge != null) {
      judge.begin(passed);
    }
    long reachedBefore = reached;
    for (int index = 0; in.remaining() > 0; index++) {
      long line = chunk.firstLine() + (spacing == null ? index : spacing.applyAsLong(index));
      int start = in.position();
      partitionWatermark = reached;
      long allowed;
      try {
        allowed = deadLetters == null ? handler.handle(in) : deadLetters.handle(name, line, in);
        if (allowed > reached + FutureTimes.LEAP) {
          checkLeap(chunk, reached, allowed);
        }
      } catch (AnswerPending e) {
        throw e;
      } catch (Throwable e) {
        noteForCrash(chunk, precedent(chunk, reached));
        throw failed(name, chunk, start, line, e);
      }
      if (allowed != Long.MIN_VALUE) {
        if (reached == Long.MIN_VALUE) {
          doubtFirst(chunk, start, line, allowed + watermarkDelay);
        } else if (!doubted.isEmpty()) {
          judgeFirst(name, chunk, allowed);
        }
        if (allowed + FutureTimes.LEAP < passed) {
          checkLate(name, allowed + watermarkDelay, passed);
        }
        if (judge != null && judge.looksAt(allowed, reached)) {
          judgeLeap(judge, name, chunk, start, line, allowed, passed);
        }
        reached = Math.max(reached, allowed);
        sawATime |= !scripted || allowed + watermarkDelay != 0;
      }
      if (readsCsv && decoder.tookShortRow()) {
        countShortRow(name, start, line);
      }
      if (outbox.trace().on()) {
        outbox.trace().endLine();
      }
      outbox.endEvent();
    }
    if (judge != null && reached > reachedBefore) {
      judge.rose(reached);
    }
    return reached;
  }

  private void judgeLeap(
      ClockLeaps judge,
      String name,
      LogEntry.Lines chunk,
      int start,
      long line,
      long allowed,
      long passed) {
    long time = allowed + watermarkDelay;
    long before = precedent(chunk, partitionWatermark);
    switch (judge.judge(allowed, before)) {
      case NOTHING -> {}
      case DOUBTFUL_LEAP -> leaper = new Leaper(name, doubted(chunk, start, line, time), before);
      case WRONG_LEAP -> throw refused(name, doubted(chunk, start, line, time), before);
      case MADE_LATE ->
          throw leaper == null
              ? FutureTimes.madeLate(time, Math.max(before, passed), operator.name(), name)
              : refused(leaper.partition, leaper.record, leaper.followed);
    }
  }

  private Doubted doubted(LogEntry.Lines chunk, int start, long line, long time) {
    Bytes own = Bytes.of(new Bytes(in.array(), start, in.position()).toArray());
    return new Doubted(chunk.part(start, line, own), time);
  }

  private EventFailed refused(String partition, Doubted wrong, long precedent) {
    noteForCrash(wrong.line, precedent);
    return failed(
        partition, wrong.line, 0, wrong.line.firstLine(), FutureTimes.refusal(wrong.time));
  }

  private void countShortRow(String partition, int start, long line) {
    if (shortRows != null) {
      shortRows = new ShortRows(shortRows.count() + 1, shortRows.first());
      return;
    }
    var found = SetAside.Found.read(line, new ByteReader().reset(in.array(), start, in.position()));
    shortRows = new ShortRows(1, found.placeIn(partition) + " of " + operator.name());
  }

  /** Those that it has filled up since it was opened, or null if there are none. */
  public @Nullable ShortRows shortRows() {
    return shortRows;
  }

  /** A partition that came after the submission goes on from where the others are. */
  private long precedent(LogEntry.Lines chunk, long reached) {
    return reached == Long.MIN_VALUE && chunk.partition() >= operator.partitions().size()
        ? Math.max(highest, EndOfInput.last(others.getAsLong()))
        : reached;
  }

  /** A crash's bundle has only the line that failed, so its position must say what went before. */
  private void noteForCrash(LogEntry.Lines chunk, long precedent) {
    positions.computeIfPresent(
        chunk.partition(),
        (number, at) ->
            new Position(
                number, at.name(), at.offset(), at.note(), at.lines(), precedent, at.idle()));
  }

  private void checkLeap(LogEntry.Lines chunk, long reached, long allowed) {
    if (futureTimes != null && chunk.then() != Then.UNORDERED) {
      long time = allowed + watermarkDelay;
      long from = precedent(chunk, reached);
      if (from != reached
          && futureTimes.isAhead(time)
          && !futureTimes.isAhead(from + watermarkDelay)) {
        from = Math.max(from, committed.getAsLong());
      }
      futureTimes.check(time, from == Long.MIN_VALUE ? from : from + watermarkDelay);
    }
  }

  /**
   * If another input's future times are meant, only this one's own can be wrong. Its last commit is
   * read just once, since an input that has shown the present lets no such time in.
   */
  private void checkLate(String partition, long time, long passed) {
    if (futureTimes == null || inForce == null || !futureTimes.showsWrong(time, passed)) {
      return;
    }
    if (!anotherMayBeAhead || futureTimes.isAhead(Math.max(highest, committed.getAsLong()))) {
      throw FutureTimes.madeLate(time, passed, operator.name(), partition);
    }
    inForce = null;
  }

  private void doubtFirst(LogEntry.Lines chunk, int start, long line, long time) {
    if (futureTimes != null && chunk.then() != Then.UNORDERED && futureTimes.isAhead(time)) {
      doubted.put(chunk.partition(), doubted(chunk, start, line, time));
    }
  }

  /** If a partition's second record is back in the present, its first is the one to refuse. */
  private void judgeFirst(String name, LogEntry.Lines chunk, long allowed) {
    Doubted first = doubted.remove(chunk.partition());
    long time = allowed + watermarkDelay;
    if (first != null
        && futureTimes != null
        && !futureTimes.isAhead(time)
        && time < first.time - watermarkDelay - FutureTimes.LEAP) {
      throw refused(name, first, allowed);
    }
  }

  /** Whether the last lines had no record with a time, in an input whose records have one. */
  public boolean passedOverAll() {
    return timed && !sawATime;
  }

  /** Whether this is the only partition that holds the task's watermark back. */
  public boolean isAlone(int partition) {
    return furthestBehindFirst.size() == 1 && furthestBehindFirst.first().partition() == partition;
  }

  private void moveTo(Position position) {
    highest = Math.max(highest, EndOfInput.last(position.watermark()));
    Position before = positions.put(position.partition(), position);
    if (before != null) {
      furthestBehindFirst.remove(before);
    }
    if (!position.ended() && !position.idle()) {
      furthestBehindFirst.add(position);
    }
  }

  /**
   * With every partition idle or ended, it is the highest of theirs, so that the order in which
   * they fell quiet makes no difference. A partition that is new or wakes can hold it, but not
   * lower it.
   */
  private void raiseWatermark() {
    if (!furthestBehindFirst.isEmpty()) {
      watermark = Math.max(watermark, furthestBehindFirst.first().watermark());
      return;
    }
    boolean anyIdle = positions.values().stream().anyMatch(Position::idle);
    for (Position position : positions.values()) {
      if (position.idle() == anyIdle) {
        watermark = Math.max(watermark, position.watermark());
      }
    }
  }

  private EventFailed failed(
      String partition, LogEntry.Lines chunk, int start, long line, Throwable thrown) {
    var rest = new ByteReader().reset(chunk.lines().array(), start, chunk.lines().to());
    SetAside.Found found = SetAside.Found.read(line, rest);
    Bytes value = found.value();
    return new EventFailed(
        found.placeIn(partition)
            + ": "
            + new String(value.array(), value.from(), value.length(), UTF_8),
        chunk.part(start, line, new Bytes(rest.array(), start, rest.position())),
        null,
        explainsLines && !found.isOffset() ? RecordLines.explained(thrown, value) : thrown);
  }

  /** Every partition of this task. One that has ended has the highest watermark. */
  public List<Position> positions() {
    return List.copyOf(positions.values());
  }

  boolean hasPartitions() {
    return !positions.isEmpty();
  }

  /** The partitions that are neither idle nor ended, lowest watermark first. */
  public Iterable<Position> active() {
    return furthestBehindFirst;
  }

  @Override
  public Outbox outbox() {
    return outbox;
  }

  @Override
  public long watermark() {
    return watermark;
  }

  @Override
  public long lastWatermark() {
    return highest;
  }

  /** A route that fills up in the middle of a cause goes with the watermark of its last line. */
  @Override
  public long emittedWatermark() {
    return readingAlone
        ? Math.max(
            watermark, watermarkFollows ? partitionWatermark : outbox.time() - watermarkDelay)
        : watermark;
  }

  /** A record has a stamp if it is in order, and no other partition holds the watermark back. */
  private long stamp() {
    return readingAlone && outbox.time() - watermarkDelay >= partitionWatermark
        ? emittedWatermark()
        : Stamps.UNSTAMPED;
  }
}
