package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlHint;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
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
    }
    return super.visit(call);
  }

  private static SqlRefused refusal(SqlHint hint) {
    return SqlRefused.unsupported(Place.of(hint), "the hint " + hint.getName());
  }
}
