package dev.reprise.sql.plan;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.catalog.LikeMerger;
import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.functions.FunctionCatalog;
import dev.reprise.sql.plan.query.QueryPlanner;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.syntax.Statement;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.calcite.sql.SqlNode;

/** The tables, views, functions and settings that a script has declared so far. */
public final class SqlSession {
  /** The table that a bare SELECT is written to. */
  public static final String RESULT = "result";

  private final FunctionCatalog functions;
  private final QueryPlanner planner;
  private final Map<String, Table> tables = new TreeMap<>();
  private final Set<String> views = new TreeSet<>();
  private final List<Statement.Setting> settings = new ArrayList<>();
  private int planVersion;
  private boolean hasPlanned;

  public SqlSession(FunctionCatalog functions) {
    this(functions, PlanRule.CURRENT);
  }

  /** Begins a script that has this plan version, unless it sets another. */
  public SqlSession(FunctionCatalog functions, int planVersion) {
    this.functions = functions;
    this.planVersion = planVersion;
    this.planner = new QueryPlanner(functions, () -> this.planVersion);
  }

  /**
   * Takes a statement in, and returns what it asks to be run or explained. One that is refused
   * changes nothing.
   */
  public List<InsertPlan> take(Statement statement) {
    List<InsertPlan> planned = plan(statement);
    hasPlanned |= !planned.isEmpty() || !tables.isEmpty() || !views.isEmpty();
    return planned;
  }

  private List<InsertPlan> plan(Statement statement) {
    return statement
        .place()
        .blame(() ->
            switch (statement) {
              case Statement.CreateTable it -> createTable(it);
              case Statement.Inserts it -> it.inserts().stream().map(this::insert).toList();
              case Statement.Select it ->
                  List.of(
                      filling(
                          new Statement.CreateTable(
                              it.place(),
                              RESULT,
                              false,
                              List.of(),
                              null,
                              List.of(),
                              List.of(),
                              List.of(new Statement.Setting(it.place(), "connector", "print")),
                              null,
                              null),
                          it.query()));
              case Statement.Explain it -> take(it.statement());
              default -> {
                declare(statement);
                yield List.of();
              }
            });
  }

  public List<String> names(Statement.ObjectKind kind) {
    return List.copyOf(
        switch (kind) {
          case TABLE ->
              new TreeSet<>(PlanStep.concat(List.copyOf(tables.keySet()), List.copyOf(views)));
          case VIEW -> views;
          case FUNCTION -> functions.names();
        });
  }

  public List<Field> describe(Statement.Describe statement) {
    if (!exists(statement.name())) {
      throw new SqlRefused(
          statement.place(), "there is no table or view called " + statement.name());
    }
    return planner.fieldsOf(statement.name());
  }

  private void declare(Statement statement) {
    switch (statement) {
      case Statement.CreateView it when isNew(it.name(), it.ifAbsent()) -> {
        planner.addView(it.name(), it.columns(), it.query());
        views.add(it.name());
      }
      case Statement.CreateFunction it -> functions.create(it);
      case Statement.AddJar it -> functions.addJar(it.path());
      case Statement.Drop it -> drop(it);
      case Statement.Setting it -> set(it);
      case Statement.Reset it ->
          settings.removeIf(setting -> it.key() == null || setting.key().equals(it.key()));
      default -> {}
    }
  }

  private void set(Statement.Setting setting) {
    int asked = ScriptSettings.of(List.of(setting), planVersion).planVersion();
    if (setting.key().equals(ScriptSettings.PLAN_VERSION) && hasPlanned) {
      throw new SqlRefused(
          setting.place(),
          "set '%s' before the first table, view or query".formatted(ScriptSettings.PLAN_VERSION));
    }
    planVersion = asked;
    settings.add(setting);
  }

  private ScriptSettings settings() {
    return ScriptSettings.of(settings, planVersion);
  }

  private void drop(Statement.Drop drop) {
    boolean existed =
        switch (drop.kind()) {
          case TABLE -> tables.remove(drop.name()) != null;
          case VIEW -> views.remove(drop.name());
          case FUNCTION -> functions.drop(drop.name());
        };
    if (!existed && !drop.ifPresent()) {
      throw new SqlRefused(drop.place(), "there is no " + drop.kind() + " called " + drop.name());
    } else if (!exists(drop.name())) {
      planner.remove(drop.name());
    }
  }

  private boolean exists(String name) {
    return tables.containsKey(name) || views.contains(name);
  }

  private boolean isNew(String name, boolean mayExist) {
    if (exists(name) && !mayExist) {
      throw new SqlRefused(Place.UNKNOWN, "there already is a table or view called " + name);
    }
    return !exists(name);
  }

  private List<InsertPlan> createTable(Statement.CreateTable written) {
    if (!isNew(written.name(), written.ifAbsent())) {
      return List.of();
    }
    Statement.CreateTable definition =
        written.like() == null
            ? written
            : LikeMerger.merge(written, written.like(), table(written.like().table()).definition());
    InsertPlan filling =
        definition.query() == null ? null : filling(definition, definition.query());
    Table table = filling == null ? new TableBinder(definition, planner).bind() : filling.target();
    if (table.changes() == Table.Changes.UPSERTS) {
      var _ = TableBinder.rows(table, settings()); // Refuses it if it has no key.
    }
    planner.addTable(
        table.name(), hinted -> TableBinder.rows(table.withOptions(hinted), settings()));
    tables.put(table.name(), table);
    return filling == null ? List.of() : List.of(filling);
  }

  /** Gives a table the columns of the query that fills it. */
  private InsertPlan filling(Statement.CreateTable table, SqlNode query) {
    Place place = table.place();
    if (!table.columns().isEmpty()) {
      throw SqlRefused.unsupported(place, "CREATE TABLE AS with a list of columns");
    }
    PlanStep rows = planner.plan(query, table.name(), planVersion);
    List<Statement.ColumnClause> columns =
        rows.fields().stream()
            .<Statement.ColumnClause>map(it ->
                new Statement.Stored(
                    new Statement.Name(place, it.name()),
                    SqlTypes.nullable(it.type()),
                    null,
                    false))
            .toList();
    var whole =
        new Statement.CreateTable(
            place,
            table.name(),
            false,
            columns,
            table.watermark(),
            table.primaryKey(),
            table.partitionedBy(),
            table.options(),
            null,
            null);
    return InsertPlan.of(
        place, new TableBinder(whole, planner).bind(), List.of(), rows, settings());
  }

  private InsertPlan insert(Statement.InsertClause insert) {
    Table target = table(insert.table()).withOptions(insert.options());
    return InsertPlan.of(
        insert.place(),
        target,
        insert.columns(),
        planner.plan(insert.query(), target.name(), planVersion),
        settings());
  }

  private Table table(Statement.Name name) {
    Table table = tables.get(name.text());
    if (table == null) {
      throw new SqlRefused(name.place(), "there is no table called " + name.text());
    }
    return table;
  }
}
