package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlHint;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlTableRef;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.util.SqlShuttle;
import org.jspecify.annotations.Nullable;

/**
 * Takes the hints out of a query. It notes NAME, passes over advice on speed, and refuses all else
 * but a table's OPTIONS.
 */
final class HintReader extends SqlShuttle {
  private static final Set<String> ADVICE =
      Set.of("BROADCAST", "MULTI_JOIN", "NEST_LOOP", "SHUFFLE_HASH", "SHUFFLE_MERGE");

  private final Map<Place, String> names = new HashMap<>();

  /** The names that WITH has given, where the visit now is. */
  private final List<String> queries = new ArrayList<>();

  String nameOf(SqlSelect select, String fallback) {
    return names.getOrDefault(Place.of(select), fallback);
  }

  @Override
  public @Nullable SqlNode visit(SqlCall call) {
    if (call instanceof SqlSelect select && select.getHints() != null) {
      for (SqlNode node : select.getHints()) {
        var hint = (SqlHint) node;
        if (hint.getName().equalsIgnoreCase("NAME") && hint.getOptionList().size() == 1) {
          names.put(Place.of(select), hint.getOptionList().getFirst());
        } else if (!ADVICE.contains(hint.getName().toUpperCase(Locale.ROOT))) {
          throw refusal(hint);
        }
      }
      select.setHints(null);
    } else if (call instanceof SqlHint hint
        && !(hint.getName().equalsIgnoreCase("OPTIONS")
            && hint.getOptionFormat() == SqlHint.HintOptionFormat.KV_LIST)) {
      throw refusal(hint);
    } else if (call instanceof SqlTableRef && queries.contains(call.operand(0).toString())) {
      throw SqlRefused.unsupported(
          Place.of(call.<SqlNode>operand(0)), "the hint OPTIONS on the query " + call.operand(0));
    }
    int outer = queries.size();
    SqlNode result = super.visit(call);
    queries.subList(outer, queries.size()).clear();
    if (call instanceof SqlWithItem item) {
      queries.add(item.name.toString());
    }
    return result;
  }

  private static SqlRefused refusal(SqlHint hint) {
    return SqlRefused.unsupported(Place.of(hint), "the hint " + hint.getName());
  }
}
