package dev.reprise.sql.plan.query;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.functions.FlinkOperators;
import dev.reprise.sql.plan.functions.FunctionCatalog;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepOrigin;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.QueryParser;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.syntax.Statement;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelOptTable;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.metadata.DefaultRelMetadataProvider;
import org.apache.calcite.rel.metadata.ProxyingMetadataHandlerProvider;
import org.apache.calcite.rel.metadata.RelMetadataQuery;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.schema.TemporalTable;
import org.apache.calcite.schema.TranslatableTable;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.util.SqlOperatorTables;
import org.jspecify.annotations.Nullable;

/** Plans queries over the tables and views that it has been given. */
public final class QueryPlanner {
  private final CalciteSchema schema = CalciteSchema.createRootSchema(false, false);
  private final Map<String, RelNode> relations = new HashMap<>();
  private final RelOptCluster cluster = RelOptCluster.create(Rewrites.planner(), SqlTypes.REX);
  private final SqlOperatorTable operators;
  private final CalciteCatalogReader catalog =
      new CalciteCatalogReader(
          schema, List.of(), SqlTypes.FACTORY, CalciteConnectionConfig.DEFAULT) {
        @Override
        public @Nullable RelDataType getNamedType(SqlIdentifier name) {
          return name.isSimple() ? QueryParser.typeNamed(name.getSimple()) : null;
        }
      };

  private final IntSupplier version;

  /**
   * {@code version} gives the script's plan version, which is fixed by its first table or query.
   */
  public QueryPlanner(FunctionCatalog functions, IntSupplier version) {
    this.version = version;
    operators =
        SqlOperatorTables.chain(
            new FlinkOperators(functions), SqlOperatorTables.of(WindowRewriter.MARKERS));
    // By default Calcite compiles its handlers of metadata, which takes longer than all the
    // planning.
    var handlers = new ProxyingMetadataHandlerProvider(DefaultRelMetadataProvider.INSTANCE);
    cluster.setMetadataQuerySupplier(() -> new RelMetadataQuery(handlers));
  }

  /**
   * Makes rows known by a name. They are asked for anew whenever a query reads them, with the
   * options of its hint.
   */
  public void addTable(String name, Function<Map<String, String>, PlanStep> rows) {
    add(name, new StepRel(cluster, rows, Map.of()));
  }

  /** {@code columns} is empty, or gives each column another name. */
  public void addView(String name, List<Statement.Name> columns, SqlNode query) {
    RelNode view = convert(query, name);
    if (!columns.isEmpty() && columns.size() != view.getRowType().getFieldCount()) {
      throw new SqlRefused(
          columns.getFirst().place(),
          "the view %s names %d columns, but its query has %d"
              .formatted(name, columns.size(), view.getRowType().getFieldCount()));
    }
    add(
        name,
        columns.isEmpty()
            ? view
            : LogicalProject.create(
                view,
                List.of(),
                SqlTypes.REX.identityProjects(view.getRowType()),
                columns.stream().map(Statement.Name::text).toList(),
                Set.of()));
  }

  private void add(String name, RelNode relation) {
    relations.put(name, relation);
    schema.add(name, new Relation(relation));
  }

  public void remove(String name) {
    relations.remove(name);
    schema.removeTable(name);
  }

  public List<Field> fieldsOf(String name) {
    return Field.of(requireNonNull(relations.get(name)).getRowType());
  }

  /** {@code owner} is what the query fills, which its operators are named for. */
  public PlanStep plan(SqlNode query, String owner, int planVersion) {
    var origin = new StepOrigin(Place.of(query), owner);
    RelNode converted = convert(query, owner);
    var rewrites = new Rewrites(origin, planVersion);
    return refusing(origin.place(), () -> Lowering.of(rewrites.of(converted), origin));
  }

  /** Plans one expression over these columns. */
  public RexNode expression(SqlNode expression, List<Field> columns) {
    SqlParserPos at = expression.getParserPosition();
    var origin = new StepOrigin(Place.of(at), "");
    var rows = new PlanStep.Values(origin, columns, List.of());
    String name = "the table's stored columns";
    addTable(name, _ -> rows);
    try {
      var select =
          new SqlSelect(
              at,
              null,
              SqlNodeList.of(expression),
              new SqlIdentifier(name, at),
              null,
              null,
              null,
              null,
              null,
              null,
              null,
              null,
              null);
      return switch (plan(select, "", PlanRule.CURRENT)) {
        case PlanStep.Calc calc when calc.input().equals(rows) -> calc.values().getFirst();
        case PlanStep.Values _ -> Rex.columns(columns).getFirst();
        default ->
            throw new SqlRefused(
                origin.place(), "this must be an expression of the table's own columns");
      };
    } finally {
      remove(name);
    }
  }

  private RelNode convert(SqlNode query, String owner) {
    return refusing(
        Place.of(query),
        () -> {
          var hints = new HintReader();
          var windows = new WindowRewriter();
          SqlNode plain = requireNonNull(requireNonNull(query.accept(hints)).accept(windows));
          var validator = new QueryValidator(operators, catalog, version.getAsInt());
          return new QueryConverter(
                  validator,
                  catalog,
                  cluster,
                  windows,
                  it -> hints.nameOf(it, owner),
                  version.getAsInt())
              .convertQuery(plain, true, true)
              .project(true);
        });
  }

  /** Calcite throws all sorts of things at queries that it can't plan. */
  private static <T> T refusing(Place place, Supplier<T> work) {
    return place.blame(() -> {
      try {
        return work.get();
      } catch (RuntimeException | AssertionError e) {
        List<Throwable> causes =
            Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause).toList();
        for (Throwable cause : causes) {
          if (cause instanceof SqlRefused refusal) {
            throw refusal;
          } else if (cause instanceof CalciteContextException placed) {
            throw QueryParser.refusal(placed);
          }
        }
        throw new SqlRefused(place, "this query can't be planned: " + causes.getLast(), e);
      }
    });
  }

  /**
   * Any may be joined FOR SYSTEM_TIME AS OF. Its versions come from its key and its watermark, and
   * not from columns of a period.
   */
  private static final class Relation extends AbstractTable
      implements TranslatableTable, TemporalTable {
    private final RelNode plan;

    Relation(RelNode plan) {
      this.plan = plan;
    }

    @Override
    public RelDataType getRowType(RelDataTypeFactory types) {
      return plan.getRowType();
    }

    @Override
    public RelNode toRel(RelOptTable.ToRelContext context, RelOptTable table) {
      Map<String, String> options = new TreeMap<>();
      context.getTableHints().forEach(it -> options.putAll(it.kvOptions));
      if (plan instanceof StepRel rows) {
        return rows.withOptions(options);
      } else if (!options.isEmpty()) {
        throw SqlRefused.unsupported(
            Place.UNKNOWN, "the hint OPTIONS on the view " + table.getQualifiedName().getLast());
      }
      return copyOf(plan);
    }

    @Override
    public String getSysStartFieldName() {
      return "";
    }

    @Override
    public String getSysEndFieldName() {
      return "";
    }

    /** Calcite tells the tables of a FROM apart by identity. */
    private static RelNode copyOf(RelNode node) {
      return node.copy(
          node.getTraitSet(), node.getInputs().stream().map(Relation::copyOf).toList());
    }
  }
}
