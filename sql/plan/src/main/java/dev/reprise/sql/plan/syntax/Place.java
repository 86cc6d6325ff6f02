package dev.reprise.sql.plan.syntax;

import java.util.function.Supplier;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Where something is in a script. Lines and columns count from 1. */
public record Place(int line, int column) {
  public static final Place UNKNOWN = new Place(0, 0);

  public static Place of(SqlParserPos position) {
    return new Place(position.getLineNum(), position.getColumnNum());
  }

  public static Place of(SqlNode node) {
    return of(node.getParserPosition());
  }

  /** Only a call knows its place. */
  public static Place of(RexNode node) {
    return node instanceof RexCall call ? of(call.getParserPosition()) : UNKNOWN;
  }

  public Place orElse(Place other) {
    return line > 0 ? this : other;
  }

  /** Does some work, and gives this place to any refusal that has none. */
  public <T> T blame(Supplier<T> work) {
    try {
      return work.get();
    } catch (SqlRefused e) {
      throw e.place().line > 0 ? e : new SqlRefused(this, e.reason(), e);
    }
  }

  @Override
  public String toString() {
    return "line " + line + ", column " + column;
  }
}
