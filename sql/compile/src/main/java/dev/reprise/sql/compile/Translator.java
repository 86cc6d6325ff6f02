package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.DatedCode;
import dev.reprise.sql.compile.flow.KeyedOutput;
import dev.reprise.sql.compile.flow.OrderNeed;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.compile.stateful.PassingTotals;
import dev.reprise.sql.compile.stateful.Reordering;
import dev.reprise.sql.compile.stateful.StatefulSteps;
import dev.reprise.sql.compile.tables.ReadTimes;
import dev.reprise.sql.compile.tables.TableReader;
import dev.reprise.sql.compile.tables.TableWriter;
import dev.reprise.sql.compile.tables.WrittenTables;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepText;
import dev.reprise.sql.plan.steps.UniqueKey;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.net.URLDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the one class of a pipeline that runs some INSERTs. */
final class Translator implements Translation {
  static final String CLASS_NAME = "script.Script";

  final PipelineOutline outline = new PipelineOutline(this::functionsIn);
  private final JavaSource source;
  private final List<String> statements = new ArrayList<>();
  private final Set<String> scanned = new HashSet<>();
  private final OperatorNames operatorNames = new OperatorNames();
  private final OperatorNames outputNames = new OperatorNames();
  private final StepIdentities identities = new StepIdentities();
  private final OrderNeeds orderNeeds;
  private final Rivals rivals;
  private final DateNeeds dateNeeds = new DateNeeds(identities);
  private final UnseenNeeds unseenNeeds = new UnseenNeeds(identities);

  /** The variables of flows that have unseen rows, and the records that do for their other rows. */
  private final Map<String, RowClass> withUnseenRows = new HashMap<>();

  private final Set<String> appending = new HashSet<>();
  private final Meanings meanings =
      new Meanings(
          it -> appending.contains(identities.of(it)), it -> ReadTimes.areCut(source(), it));
  private final List<PlanStep.Calc> afterTotals = new ArrayList<>();
  private final List<PlanStep.Scan> scans = new ArrayList<>();
  private final Map<Table, NamedReader> readers = new HashMap<>();
  private final Map<Table, String> outputs = new HashMap<>();
  private final Map<String, RowFlow> translated = new HashMap<>();
  private final Map<String, PipelineOutline.Feed> feeds = new HashMap<>();
  private final Deque<Frame> underWay = new ArrayDeque<>();
  private final List<String> askOnlyWhetherLate = new ArrayList<>();
  private final List<String> correctRetractions = new ArrayList<>();
  private final Set<String> upsertedOutputs = new TreeSet<>();
  private final List<String> awaitedInputs = new ArrayList<>();
  private final List<String> settledAtBarriers = new ArrayList<>();
  private final EventTimeZones eventTimes = new EventTimeZones(this);
  private final VersionTables versionTables = new VersionTables();
  private final long shortestLifetimeMillis;
  private ScriptSettings settings;

  /** The INSERT that is being translated, if its table keeps rows by a key. */
  private @Nullable InsertPlan keyedInsert;

  private boolean keyedInsertTakesUpserts;

  /** An INSERT's rows, which are ready for its table but for their doubts. */
  private record Branch(InsertPlan insert, RowFlow rows, @Nullable Meaning meaning) {}

  private record NamedReader(String name, TableReader reader) {}

  /**
   * A step that is being translated, the inputs that it has asked for, and its operators with their
   * state.
   */
  private record Frame(
      PlanStep step, List<PlanStep> inputs, List<RowFlow> flows, Map<String, String> operators) {}

  Translator(List<InsertPlan> written) {
    List<InsertPlan> inserts =
        new Rivals(written).united().stream().map(UnitedBranches::inStep).toList();
    settings = inserts.getFirst().settings();
    source = new JavaSource(settings.planVersion());
    orderNeeds = new OrderNeeds(identities, settings.follows(PlanRule.ORDER_SURVIVES_SHUFFLES));
    shortestLifetimeMillis =
        inserts.stream()
            .mapToLong(it -> it.settings().stateTtl().toMillis())
            .filter(it -> it > 0)
            .min()
            .orElse(0);
    inserts.forEach(it -> findScans(it.query()));
    inserts.forEach(versionTables::add);
    List<VaryingColumns> split =
        inserts.stream()
            .map(it -> VaryingColumns.of(it, new TableWriter("", it.target(), this).takesUpserts()))
            .toList();
    split.forEach(it -> findArithmetic(it.steady().query()));
    rivals = new Rivals(inserts);
    split.forEach(it -> orderNeeds.add(it.steady(), mergedWith(it.whole()).size() > 1));
    split.forEach(it -> dateNeeds.add(it.steady()));
    for (VaryingColumns columns : split) {
      var writer = new TableWriter("", columns.steady().target(), this);
      if (!columns.steady().key().isEmpty() && !writer.forgets()) {
        unseenNeeds.add(columns.steady(), writer.takesUpserts());
      }
    }
    Map<InsertPlan, List<Branch>> waiting = new HashMap<>();
    for (VaryingColumns columns : split) {
      InsertPlan insert = columns.whole();
      settings = insert.settings();
      List<Branch> branches =
          waiting.computeIfAbsent(mergedWith(insert).getFirst(), _ -> new ArrayList<>());
      source.at(insert.place(), () -> add(columns, branches));
    }
  }

  private List<InsertPlan> mergedWith(InsertPlan insert) {
    return new TableWriter("", insert.target(), this).takesUpserts()
        ? rivals.mergedWith(insert)
        : List.of(insert);
  }

  private void findArithmetic(PlanStep step) {
    if (step instanceof PlanStep.Calc it && PassingTotals.follow(it)) {
      afterTotals.add(it);
    }
    step.inputs().forEach(this::findArithmetic);
  }

  @Override
  public List<PlanStep.Calc> arithmeticAfter(PlanStep.Aggregate totals) {
    String identity = identities.of(totals);
    return afterTotals.stream().filter(it -> identities.of(it.input()).equals(identity)).toList();
  }

  private void findScans(PlanStep step) {
    if (step instanceof PlanStep.Scan scan) {
      scans.add(scan);
    }
    step.inputs().forEach(this::findScans);
  }

  /** Translates an INSERT, and writes its rows unless they must wait to be merged with others'. */
  private Branch add(VaryingColumns columns, List<Branch> waiting) {
    Table table = columns.whole().target();
    String name = outputs.computeIfAbsent(table, _ -> outputNames.take(table.name(), ""));
    var writer = new TableWriter(name, table, this);
    if (writer.takesUpserts()) {
      upsertedOutputs.add(JavaSource.quote(name));
    }
    Branch branch = branch(columns, writer);
    if (keyedInsert != null) {
      noteFilters(keyedInsert, name);
    }
    waiting.add(branch);
    if (waiting.size() >= mergedWith(columns.whole()).size()) {
      if (waiting.size() > 1 && waiting.stream().anyMatch(it -> it.rows.updates())) {
        write(name, merged(waiting), waiting.stream().map(Branch::insert).toList());
        waiting.removeIf(
            it -> it.rows.updates() || !MergedInserts.mayBeDisordered(it.insert.query()));
      }
      waiting.forEach(it -> write(name, it, List.of(it.insert)));
      waiting.clear();
    }
    return branch;
  }

  private void noteFilters(InsertPlan insert, String output) {
    for (Table input : Rivals.filtered(insert.query())) {
      outline.filters.add(
          new CompiledScript.Filter(
              requireNonNull(readers.get(input)).name,
              output,
              Meanings.digest(meanings.rows(insert.query(), true).whole()),
              WrittenTables.isShared(insert.target()) != null));
    }
  }

  private Branch merged(List<Branch> given) {
    // Stored rows have their branches' numbers, which must outlast a change of the INSERTs' order.
    List<Branch> branches =
        given.stream()
            .sorted(Comparator.comparing(it -> feed(it.rows).updatedBy().toString()))
            .toList();
    InsertPlan first = given.getFirst().insert;
    String operator = operatorNames.take(first.target().name(), "-merge-of-" + branches.size());
    askOnlyWhetherLate.add(JavaSource.quote(operator));
    var merge =
        new MergedInserts(
            branches.stream().map(Branch::insert).toList(),
            branches.stream().map(it -> undated(it.rows)).toList(),
            this);
    List<String> lanes =
        new ExclusiveInserts(identities).holdsFor(merge.inserts())
            ? List.of()
            : IntStream.range(1, branches.size())
                .mapToObj(it -> operatorNames.take(first.target().name(), "-lane"))
                .toList();
    RowFlow rows = merge.merged(operator, lanes);
    outline.addMerge(
        operator,
        first.place(),
        branches.stream().map(it -> feed(it.rows)).toList(),
        Meaning.of(first.key() + " of " + rows.row().accessors()),
        branches.stream()
            .map(Branch::meaning)
            .filter(Objects::nonNull)
            .reduce(Meaning.NONE, Meaning::and),
        merge.mayStartEmpty(!lanes.isEmpty()));
    for (String lane : lanes) {
      askOnlyWhetherLate.add(JavaSource.quote(lane));
      outline.addOrdering(lane, first.place(), "write one more of a key's rows", "nothing");
    }
    feeds.put(rows.variable(), new PipelineOutline.Feed(operator, List.of(operator)));
    return new Branch(first, rows, Meaning.of(first.key().toString()));
  }

  private void write(String name, Branch branch, List<InsertPlan> inserts) {
    InsertPlan insert = branch.insert;
    settings = insert.settings();
    var writer = new TableWriter(name, insert.target(), this);
    boolean upserts = writer.takesUpserts();
    RowFlow rows = undated(branch.rows);
    if (!insert.key().isEmpty()
        && !writer.forgets()
        && inserts.stream()
            .flatMap(it -> UnseenNeeds.streamsBeneath(it.query()))
            .findAny()
            .isPresent()) {
      String timely =
          upserts ? rows.variable() : rows + ".filter(r -> !UnseenRows.comesLate(r.weight()))";
      // Nothing merges the INSERTs of a changelog, so one might delete a key that another writes.
      boolean spares = !upserts && rivals.hasCompany(insert);
      rows =
          derived(
              rows,
              rows.row(),
              spares ? "Doubts.sparing(" + timely + ")" : Rivals.withoutDoubts(inserts, timely));
    }
    outline.addOutput(
        name,
        insert.place(),
        writer.write(rows),
        upserts ? "upserts" : rows.updates() ? "inserts and retractions" : "inserts",
        feed(rows),
        branch.meaning == null ? null : branch.meaning.and(writer.fittings(rows)),
        upserts);
  }

  private Branch branch(VaryingColumns columns, TableWriter writer) {
    InsertPlan insert = columns.steady();
    Table table = insert.target();
    PlanStep query = insert.query();
    List<Integer> key = insert.key();
    boolean upserts = writer.takesUpserts();
    keyedInsert = key.isEmpty() || writer.forgets() ? null : insert;
    keyedInsertTakesUpserts = upserts;
    RowFlow rows =
        translate(
            query,
            upserts ? new TreeSet<>(key) : writer.discards() ? UniqueKey.of(query) : null,
            !writer.forgets());
    if (rows.updates()
        && !upserts
        && table.changes() == Table.Changes.INSERTS
        && !writer.forgets()) {
      throw new SqlRefused(
          insert.place(),
          "%s takes only inserts, but the query updates its rows (in %s); use the format debezium-json or the connector upsert-kafka"
              .formatted(table.name(), String.join(" and ", feed(rows).updatedBy())));
    }
    Meaning meaning = retractions(query, rows);
    if (upserts && rows.updates() && !rows.upserts()) {
      String operator = operatorNames.take(table.name(), "-upsert");
      askOnlyWhetherLate.add(JavaSource.quote(operator));
      outline.addOperator(
          operator,
          insert.place(),
          "turn retractions into upserts",
          "each key's live rows",
          List.of(feed(rows)),
          Meaning.of(key + " of " + rows.row().accessors()),
          meaning);
      boolean lasts =
          settings.follows(PlanRule.ROWS_MOVE_BETWEEN_INSERTS)
              && !settings.stateTtl().isZero()
              && UnitedBranches.outOfStep(query, identities);
      rows =
          flow(
              rows.row(),
              "Changelogs.upserts(%s, %s, %s, %s)"
                  .formatted(
                      DatedCode.incoming(rows, RowKey.keyBy(rows, key), query),
                      JavaSource.quote(operator),
                      lasts ? "StateTtl.OUT_OF_REACH" : ttl(),
                      rows.row().token()));
      feeds.put(rows.variable(), new PipelineOutline.Feed(operator, List.of(operator)));
    }
    if (table.changes() == Table.Changes.RETRACTIONS
        && rows.updates()
        && !key.isEmpty()
        && !new TreeSet<>(key).equals(UniqueKey.of(query))) {
      // It passes on a retraction that it does not know, so it may start empty.
      PipelineOutline.Feed given = feed(rows);
      String operator = operatorNames.take(table.name(), "-live");
      askOnlyWhetherLate.add(JavaSource.quote(operator));
      outline.addOperator(
          operator,
          insert.place(),
          "end each key's changes with its live row",
          "each key's live rows",
          List.of(new PipelineOutline.Feed(given.text(), List.of())),
          Meaning.of(key + " of " + rows.row().accessors()),
          meaning);
      rows =
          flow(
              rows.row(),
              "Changelogs.endingWithLiveRows(%s, %s, %s, %s)"
                  .formatted(
                      DatedCode.incoming(rows, RowKey.keyBy(rows, key), query),
                      JavaSource.quote(operator),
                      ttl(),
                      rows.row().token()));
      feeds.put(rows.variable(), new PipelineOutline.Feed(operator, given.updatedBy()));
    }
    if (columns.last() != null) {
      PipelineOutline.Feed given = feed(rows);
      rows = new StatelessSteps(this).last(columns.last(), undated(rows), key);
      feeds.put(rows.variable(), given);
      query = columns.whole().query();
    }
    if (upserts) {
      meaning = meanings.rows(query, false).and(keyColumns(query, key));
    }
    return new Branch(columns.whole(), rows, rows.updates() && !writer.forgets() ? meaning : null);
  }

  private Meaning keyColumns(PlanStep query, List<Integer> key) {
    return meanings.of(it -> key.stream().map(it.columns(query)::get).toList().toString());
  }

  /** What must stay the same if a flow's retractions are to find the rows that it sent before. */
  private Meaning retractions(PlanStep step, RowFlow flow) {
    return flow.updates()
        ? meanings
            .rows(step, false)
            .and(meanings.of(it -> it.columns(step).toString()))
            .and(settings.zone().normalized().toString() + feed(flow).updatedBy())
        : Meaning.NONE;
  }

  private List<String> functionsIn(String meaning) {
    return identities.functionClasses(name -> meanings.calls(meaning, name));
  }

  private PipelineOutline.Feed feed(RowFlow flow) {
    return requireNonNull(feeds.get(flow.variable()));
  }

  @Override
  public RowFlow upserts(PlanStep step, Set<Integer> key) {
    return translate(step, new TreeSet<>(key), true);
  }

  @Override
  public RowFlow upsertsWithOldRows(PlanStep step, Set<Integer> key) {
    RowFlow rows = upserts(step, key);
    if (step instanceof PlanStep.Normalize it && isAcrossFolders(it)) {
      return rows.upserts() ? requireNonNull(translated.get(identity(step, key, true))) : rows;
    }
    return (step instanceof PlanStep.Normalize it ? it.input() : step) instanceof PlanStep.Scan scan
            && rows.upserts()
        ? withOldRows(scan, rows)
        : rows;
  }

  /** {@code upserts} are the scan's. */
  private RowFlow withOldRows(PlanStep.Scan scan, RowFlow upserts) {
    if (hasOldRows(scan)) {
      return reader(scan).scanWithOldRows(scan).withRoles(upserts.roles(), null);
    }
    return scan.table().changes() == Table.Changes.UPSERTS
            && settings.follows(PlanRule.OLD_ROWS_ARE_PASSED_ON)
        ? derived(
            upserts,
            upserts.row(),
            "%s.map(%s, r -> r.weight() > 0 ? r.withWeight(Weighted.REPLACES_UNKNOWN) : r)"
                .formatted(upserts, upserts.row().token()))
        : upserts;
  }

  private boolean hasOldRows(PlanStep.Scan scan) {
    return scan.table().hasKeyedChanges() && settings.follows(PlanRule.OLD_ROWS_ARE_PASSED_ON);
  }

  private TableReader reader(PlanStep.Scan scan) {
    return requireNonNull(readers.get(scan.table())).reader;
  }

  @Override
  public @Nullable KeyedOutput keyedOutput() {
    return keyedOutputOf(underWay.element().step);
  }

  @SuppressWarnings("ReferenceEquality") // The step may be under way already.
  private @Nullable KeyedOutput keyedOutputOf(PlanStep step) {
    if (keyedInsert == null
        || !underWay.stream().allMatch(it -> UnseenNeeds.passesOn(it.step))
        || UnseenNeeds.streamsBeneath(step).findAny().isEmpty()) {
      return null;
    }
    Set<Integer> key = new TreeSet<>(keyedInsert.key());
    for (Frame above : underWay.reversed()) {
      key = above.step == step ? key : UnseenNeeds.beneath(above.step, key);
    }
    boolean throughUnions = settings.follows(PlanRule.OLD_ROWS_ARE_PASSED_ON);
    return new KeyedOutput(
        !key.contains(-1)
                && UnseenNeeds.isKeyOfAStream(step, key)
                && (throughUnions || UnseenNeeds.keepsKey(keyedInsert))
            ? key
            : null,
        keyedInsertTakesUpserts && !throughUnions);
  }

  @Override
  public RowFlow translate(PlanStep step) {
    return translate(step, null, true);
  }

  @Override
  public boolean givesDates() {
    return !settings.stateTtl().isZero() && dateNeeds.givesDates(underWay.element().step);
  }

  @Override
  public boolean datesItsResults() {
    return settings.follows(PlanRule.JOINS_DATE_THEIR_RESULTS)
        && dateNeeds.reachesAnOutput(underWay.element().step);
  }

  @Override
  public RowFlow undated(RowFlow flow) {
    if (!flow.dated()) {
      return flow;
    }
    return derived(flow, flow.row(), DatedCode.undated(flow)).asDated(false);
  }

  /** What this code makes of a flow's records, with the same columns. */
  private RowFlow derived(RowFlow flow, RowClass row, String code) {
    String rest = local(code);
    feeds.put(rest, feed(flow));
    return new RowFlow(rest, row, flow.roles(), flow.window(), flow.upserts(), flow.dated());
  }

  @Override
  public @Nullable PlanStep consumer() {
    return underWay.stream().skip(1).findFirst().map(Frame::step).orElse(null);
  }

  @Override
  public void settleAtBarriers(String operator, String failure) {
    settledAtBarriers.add("Map.entry(%s, %s)".formatted(operator, failure));
  }

  private RowFlow translate(PlanStep step, @Nullable Set<Integer> wanted, boolean exact) {
    Set<Integer> upsertKey = wanted != null && wanted.equals(UniqueKey.of(step)) ? wanted : null;
    String identity = identity(step, upsertKey, exact);
    RowFlow flow = translated.get(identity);
    if (flow == null) {
      underWay.push(new Frame(step, new ArrayList<>(), new ArrayList<>(), new LinkedHashMap<>()));
      flow = source.at(step.origin().place(), () -> dispatch(step, upsertKey, exact));
      note(underWay.pop(), flow);
      translated.put(identity, flow);
      if (!flow.updates()) {
        appending.add(identities.of(step));
      }
    }
    RowClass whole = withUnseenRows.get(flow.variable());
    if (whole != null && step instanceof PlanStep.Normalize it) {
      KeyedOutput output = flow.upserts() ? null : keyedOutputOf(step);
      if (output == null || !output.deletesByKey(flow)) {
        flow = derived(flow, whole, UnseenNeeds.wholeRows(it, flow, whole, output));
      }
    }
    Frame consumer = underWay.peek();
    if (consumer != null) {
      if (!dateNeeds.takesDates(consumer.step)) {
        flow = undated(flow);
      }
      consumer.inputs.add(step);
      consumer.flows.add(flow);
    }
    return flow;
  }

  private String identity(PlanStep step, @Nullable Set<Integer> upsertKey, boolean exact) {
    KeyedOutput output = UnseenNeeds.passesOn(step) ? keyedOutputOf(step) : null;
    return identities.of(step)
        + upsertKey
        + (upsertKey != null && needsSorter(step))
        + (exact || !(step instanceof PlanStep.Calc))
        + (keepsRows(step, upsertKey) ? null : output)
        + settings.zone()
        + settings.stateTtl();
  }

  /** Whether the step may be a filter of upserts, whose operator its outputs must share. */
  private static boolean keepsRows(PlanStep step, @Nullable Set<Integer> upsertKey) {
    return upsertKey != null
        && step instanceof PlanStep.Calc it
        && !requireNonNull(UniqueKey.of(it.input())).containsAll(Rex.used(List.of(it.condition())));
  }

  private RowFlow dispatch(PlanStep step, @Nullable Set<Integer> upsertKey, boolean exact) {
    var stateless = new StatelessSteps(this);
    return switch (step) {
      case PlanStep.Scan it -> scan(it, upsertKey != null);
      case PlanStep.Calc it
          when it.input() instanceof PlanStep.Scan scan && takesRowsApart(scan) -> {
        RowFlow rows = translate(scan);
        yield stateless.calc(it, rows, reader(scan).columns(scan));
      }
      case PlanStep.Calc it -> stateless.calc(it, upsertKey, exact);
      case PlanStep.Shared it -> translate(it.input());
      case PlanStep.Union it -> stateless.union(it);
      case PlanStep.Unnest it -> stateless.unnest(it);
      case PlanStep.Values it -> {
        String name = operatorNames.take(it.origin().owner(), "-values");
        outline.addInput(name, it.origin().place(), "sequence://1", StepText.named(it));
        RowFlow rows = stateless.values(it, TableReader.oneRecord(name));
        feeds.put(rows.variable(), new PipelineOutline.Feed(name, List.of()));
        yield rows;
      }
      case PlanStep.Normalize it -> normalize(it, upsertKey != null);
      default -> StatefulSteps.translate(step, upsertKey, this);
    };
  }

  private static boolean isAcrossFolders(PlanStep.Normalize step) {
    return step.need() == PlanStep.Normalize.Need.UNORDERED || !step.folders().isEmpty();
  }

  private RowFlow normalize(PlanStep.Normalize step, boolean upsertsWillDo) {
    if (isAcrossFolders(step)) {
      boolean inFiles = step.need() == PlanStep.Normalize.Need.UNORDERED;
      return acrossFolders(step, (PlanStep.Scan) step.input(), inFiles && upsertsWillDo);
    }
    RowFlow upserts = upserts(step.input(), new TreeSet<>(step.key()));
    if (upsertsWillDo) {
      return upserts;
    }
    String name = operator("latest", "each key's row");
    if (step.onlyCorrects()) {
      correctRetractions.add(name);
    }
    boolean unseen = unseenNeeds.givesUnseen(step);
    if (unseen && step.input() instanceof PlanStep.Scan scan) {
      upserts = withOldRows(scan, upserts);
    }
    String results = DatedCode.type(upserts.row(), givesDates());
    upserts = new Reordering(this).inTurn(upserts, step.key(), step.key(), results, true);
    return flow(
            upserts.row(),
            unseen ? upserts.row() : null,
            "Changelogs.normalize(%s, %s, %s, %s, %s, %s)"
                .formatted(
                    RowKey.keyBy(upserts, step.key()),
                    name,
                    step.onlyCorrects() ? "StateTtl.NONE" : ttl(),
                    upserts.row().token(),
                    DatedCode.outgoing(upserts.row(), givesDates()),
                    unseen))
        .asDated(givesDates())
        .withRoles(upserts.roles(), null);
  }

  @Override
  public RowFlow withOrigins(PlanStep.Scan scan) {
    return reader(scan).scanWithOrigins(scan, false, null);
  }

  /** Notes that a flow has unseen rows, unless {@code whole} is null. */
  private RowFlow flow(RowClass row, @Nullable RowClass whole, String code) {
    RowFlow flow = flow(row, code);
    if (whole != null) {
      withUnseenRows.put(flow.variable(), whole);
    }
    return flow;
  }

  private RowFlow acrossFolders(PlanStep.Normalize step, PlanStep.Scan scan, boolean upserts) {
    RowFlow plain = translate(scan);
    boolean unseen = unseenNeeds.givesUnseen(step);
    RowFlow changes = reader(scan).scanWithOrigins(scan, unseen && hasOldRows(scan), sorter(scan));
    List<JavaValue> values = changes.row().values("r");
    int columns = scan.fields().size();
    // Only these rows can hold a deletion that has nothing but its key.
    RowClass row =
        upserts || unseen
            ? source.record(changes.row().fields().subList(0, columns), true)
            : plain.row();
    boolean dated = givesDates() && !upserts;
    String name = operator("latest", "each key's row");
    correctRetractions.add(name);
    RowFlow fed =
        new Reordering(this)
            .inTurn(
                changes.withRoles(plain.roles(), null),
                step.key(),
                step.key(),
                DatedCode.type(row, dated),
                true);
    String code =
        "new FolderChanges<>(%s, r -> new FolderChanges.Origin(Arrays.asList(new Object[] {%s}), %s)).rows(%s, %s, %s, %s, %s, %s, r -> %s)"
            .formatted(
                changes.row().token(),
                JavaSource.list(step.folders().stream().map(values::get).toList()),
                JavaSource.list(values.subList(columns, values.size())),
                RowKey.keyBy(fed, step.key()),
                name,
                upserts,
                unseen,
                unseen && hasOldRows(scan) ? rivals.historyStarts(scan.table()) : "null",
                DatedCode.outgoing(row, dated),
                row.create(values.subList(0, columns), "1"));
    RowFlow rows = flow(row, code).withRoles(fed.roles(), null).asDated(dated);
    if (unseen) {
      withUnseenRows.put(rows.variable(), upserts ? row : plain.row());
    }
    return rows.asUpserts(upserts);
  }

  /**
   * Whether only fields of the scan's nested rows are wanted. The step above it then reads them
   * from the input's own records, and the scan's rows are never made.
   */
  private static boolean takesRowsApart(PlanStep.Scan scan) {
    return scan.table().changes() == Table.Changes.INSERTS
        && scan.paths().stream().anyMatch(it -> it.size() > 1);
  }

  private RowFlow scan(PlanStep.Scan scan, boolean upserts) {
    NamedReader input = readers.computeIfAbsent(scan.table(), this::read);
    eventTimes.note(scan.table());
    RowFlow rows =
        takesRowsApart(scan)
            ? flow(source.record(scan.fields(), false), input.reader.variable())
            : input.reader.scan(scan, upserts, upserts ? sorter(scan) : null);
    if (!upserts || !needsSorter(scan)) {
      scanned.add(rows.variable());
    }
    feeds.put(
        rows.variable(),
        new PipelineOutline.Feed(
            input.name + " (" + String.join(", ", Calcs.names(scan)) + ")",
            rows.updates() ? List.of(input.name) : List.of()));
    return rows.withRoles(
        Rex.columns(scan.fields()).stream()
            .filter(it -> StatelessSteps.isEventTime(it, scan))
            .collect(Collectors.toMap(Rex::column, _ -> TimeRole.EVENT_TIME)),
        null);
  }

  /** A temporal join needs the older versions too. */
  private boolean needsSorter(PlanStep step) {
    PlanStep.Scan scan = Calcs.scanBeneath(step);
    return scan != null
        && scan.table().needsFilesInOrder(settings)
        && !scan.table().ordersFilesByTime(settings)
        && underWay.stream().noneMatch(it -> it.step instanceof PlanStep.TemporalJoin);
  }

  /** Names the operator that leaves out a folder's overtaken changes, if it needs one. */
  private @Nullable String sorter(PlanStep.Scan scan) {
    if (!needsSorter(scan)) {
      return null;
    }
    String name = operatorNames.beside(requireNonNull(readers.get(scan.table())).name, "files");
    outline.addOrdering(
        name,
        scan.table().place(),
        "leave out the changes that an earlier file has overtaken",
        "when each key's latest change was sent");
    askOnlyWhetherLate.add(JavaSource.quote(name));
    return JavaSource.quote(name);
  }

  private NamedReader read(Table table) {
    String name = operatorNames.take(table.name(), "");
    var reader =
        new TableReader(name, scans.stream().filter(it -> it.table().equals(table)).toList(), this);
    if (table.changes() == Table.Changes.RETRACTIONS) {
      outline.keyedChanges.add(name);
    }
    outline.expectedColumns.put(name, reader.expectedColumns());
    Table.Watermark watermark = table.watermark();
    outline.addInput(
        name,
        table.place(),
        reader.url(),
        table
                .changes()
                .name()
                .toLowerCase(Locale.ROOT)
                .replace("retractions", "inserts and retractions")
            + (watermark == null
                ? ""
                : ", with the watermark %s ms behind %s"
                    .formatted(
                        watermark.lag().toMillis(), table.columnNames().get(watermark.column()))));
    return new NamedReader(name, reader);
  }

  /** Puts a step that has been translated in the outline. */
  private void note(Frame frame, RowFlow result) {
    PlanStep step = frame.step;
    eventTimes.check(step, frame.flows);
    List<PipelineOutline.Feed> inputs = frame.flows.stream().map(this::feed).toList();
    Meaning meaning =
        meanings.of(it -> it.work(step) + it.inputColumns(step) + settings.zone().normalized());
    Meaning updates = Meaning.NONE;
    for (int i = 0; i < frame.inputs.size(); i++) {
      updates =
          updates.and(i == 0 ? "" : ", ").and(retractions(frame.inputs.get(i), frame.flows.get(i)));
      // Stored rows are read by their fields' names. An aggregate stores none.
      if (!(step instanceof PlanStep.Aggregate || step instanceof PlanStep.WindowAggregate)) {
        meaning = meaning.and(frame.flows.get(i).row().accessors().toString());
      }
    }
    for (var operator : frame.operators.entrySet()) {
      String name = operator.getKey();
      outline.addOperator(
          name,
          step.origin().place(),
          StepText.named(step),
          operator.getValue(),
          inputs,
          meaning,
          updates);
      if (step.inputs().size() > 1 || step instanceof PlanStep.Aggregate) {
        outline.addRowsOf(name, meanings.rows(step, true));
      }
      inputs =
          List.of(new PipelineOutline.Feed(name, result.updates() ? List.of(name) : List.of()));
    }
    String text = inputs.stream().map(PipelineOutline.Feed::text).collect(joining("\nand "));
    feeds.putIfAbsent(
        result.variable(),
        new PipelineOutline.Feed(
            frame.operators.isEmpty() ? text + "\n" + StepText.named(step) : text,
            PipelineOutline.updaters(inputs)));
  }

  @Override
  public String operator(String kind, String state) {
    askOnlyWhetherLate.add(pacedOperator(kind, state));
    return askOnlyWhetherLate.getLast();
  }

  @Override
  public String pacedOperator(String kind, String state) {
    Frame frame = underWay.element();
    String name = operatorNames.take(frame.step.origin().owner(), "-" + kind);
    frame.operators.put(name, state);
    return JavaSource.quote(name);
  }

  @Override
  public String orderingOperator(String kind, String work, String state) {
    Frame frame = underWay.element();
    String name = operatorNames.beside(List.copyOf(frame.operators.keySet()).getLast(), kind);
    outline.addOrdering(name, frame.step.origin().place(), work, state);
    return JavaSource.quote(name);
  }

  @Override
  public boolean holdsWatermarkBack(PlanStep step) {
    return versionTables.holdsBack(step);
  }

  @Override
  public String lookupOperator(Table table) {
    String name = pacedOperator("lookup", "the whole right table");
    awaitedInputs.add(
        "Map.entry(%s, %s)"
            .formatted(name, JavaSource.quote(requireNonNull(readers.get(table)).name)));
    return name;
  }

  @Override
  public Set<OrderNeed> orderNeeds() {
    return orderNeeds.of(underWay.element().step);
  }

  @Override
  public String lookupName(String table) {
    return JavaSource.quote(operatorNames.take(table, ""));
  }

  @Override
  public JavaSource source() {
    return source;
  }

  @Override
  public ScriptSettings settings() {
    return settings;
  }

  @Override
  public String local(String code) {
    String variable = "v" + statements.size();
    statement("var " + variable + " = " + code);
    return variable;
  }

  @Override
  public void statement(String code) {
    statements.add(source.marked("    " + code + ";"));
  }

  /** A scan whose consumer has read the records in another way would still make its rows. */
  private String usedStatements() {
    String all = String.join("", statements);
    return IntStream.range(0, statements.size())
        .filter(it ->
            !scanned.contains("v" + it)
                || Pattern.compile("\\bv" + it + "\\b").matcher(all).results().count() > 1)
        .mapToObj(statements::get)
        .collect(joining());
  }

  private List<String> neededColumns() {
    return columnsInUrls(
        "^iceberg:.*?[?&]columns=([^&]+)",
        it -> it.replace("\\,", ",").replace("%26", "&").replace("%25", "%"));
  }

  private List<String> parquetColumns(String option) {
    return columnsInUrls(
        "[?&]format=parquet.*&" + option + "=([^&]+)", it -> URLDecoder.decode(it, UTF_8));
  }

  private List<String> partitionedInputs() {
    return outline.inputs.entrySet().stream()
        .filter(it -> it.getValue().matches(".*[?&]partitions=headers(&.*)?"))
        .map(it -> JavaSource.quote(it.getKey()))
        .toList();
  }

  private List<String> columnsInUrls(String pattern, UnaryOperator<String> unescape) {
    List<String> entries = new ArrayList<>();
    outline.inputs.forEach((input, url) -> {
      Matcher option = Pattern.compile(pattern).matcher(url);
      if (option.find()) {
        List<String> paths =
            Stream.of(option.group(1).split("(?<!\\\\),"))
                .map(it -> JavaSource.quote(unescape.apply(it)))
                .toList();
        entries.add(
            "Map.entry(%s, List.of(%s))"
                .formatted(JavaSource.quote(input), JavaSource.list(paths)));
      }
    });
    return entries;
  }

  private List<String> neededHeaders() {
    return outline.inputs.entrySet().stream()
        .filter(it -> it.getValue().matches("kafka:.*[?&]place=header(&.*)?"))
        .map(it -> "Map.entry(%s, KafkaMessages.PLACE)".formatted(JavaSource.quote(it.getKey())))
        .toList();
  }

  String java() {
    String imports =
        Stream.of(
                "api",
                "api.internal",
                "sql.runtime",
                "sql.runtime.functions",
                "sql.runtime.operators",
                "sql.runtime.tables",
                "sql.runtime.values")
            .map(it -> "import dev.reprise." + it + ".*;\n")
            .collect(joining());
    return """
    package script;

    %simport java.math.*;
    import java.time.*;
    import java.time.zone.ZoneRules;
    import java.util.*;
    import org.jspecify.annotations.Nullable;

    public final class Script implements PipelineDefinition, Scripted {
      public void define(Pipeline pipeline) {
            new Script().build(pipeline); // So that no two tasks share its fields.
          }

          private void build(Pipeline pipeline) {
    %s  }

      public int planVersion() {
        return %d;
      }

      public long shortestLifetimeMillis() {
        return %dL;
      }

      public List<Scripted.Part> parts() {
        return List.of(%s);
      }

      public Map<String, Scripted.Basis> bases() {
        return Map.ofEntries(%s);
      }

      public Map<String, Set<Scripted.Detail>> details() {
        return Map.ofEntries(%s);
      }

      public Set<String> correctRetractions() {
        return Set.of(%s);
      }

      public Map<String, String> awaitedInputs() {
        return Map.ofEntries(%s);
      }

      public Map<String, String> settledAtBarriers() {
        return Map.ofEntries(%s);
      }

      public Set<String> askOnlyWhetherLate() {
        return Set.of(%s);
      }

      public Map<String, List<String>> neededColumns() {
        return Map.ofEntries(%s);
      }

      public Map<String, List<String>> textColumns() {
        return Map.ofEntries(%s);
      }

      public Map<String, List<String>> byteColumns() {
        return Map.ofEntries(%s);
      }

      public Set<String> partitionedInputs() {
        return Set.of(%s);
      }

      public Map<String, String> neededHeaders() {
        return Map.ofEntries(%s);
      }

      public Set<String> upsertedOutputs() {
        return Set.of(%s);
      }

    %s}
    """
        .formatted(
            imports,
            usedStatements(),
            settings.planVersion(),
            shortestLifetimeMillis,
            outline.partsCode(),
            outline.basesCode(),
            outline.detailsCode(meanings::details),
            JavaSource.list(correctRetractions),
            JavaSource.list(awaitedInputs),
            JavaSource.list(settledAtBarriers),
            JavaSource.list(askOnlyWhetherLate),
            JavaSource.list(neededColumns()),
            JavaSource.list(parquetColumns("text")),
            JavaSource.list(parquetColumns("bytes")),
            JavaSource.list(partitionedInputs()),
            JavaSource.list(neededHeaders()),
            JavaSource.list(List.copyOf(upsertedOutputs)),
            source.members());
  }
}
