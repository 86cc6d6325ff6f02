package dev.reprise.sql.oracle;

import java.math.BigDecimal;
import org.apache.flink.table.annotation.DataTypeHint;
import org.apache.flink.table.functions.AggregateFunction;
import org.apache.flink.table.functions.ScalarFunction;
import org.apache.flink.table.functions.TableFunction;

/** Functions that were written for Flink, which both engines run. */
public final class FlinkFunctions {
  private FlinkFunctions() {}

  /** A row for each number from 1. */
  public static final class UpTo extends TableFunction<Integer> {
    public void eval(Long last) {
      for (int i = 1; last != null && i <= last; i++) {
        collect(i);
      }
    }
  }

  /** The sum of squares, in which NULL counts as 100. */
  public static final class Squares extends AggregateFunction<Long, Squares.Sum> {
    /** The accumulator. */
    public static final class Sum {
      public long total;
    }

    @Override
    public Sum createAccumulator() {
      return new Sum();
    }

    public void accumulate(Sum sum, Long n) {
      sum.total += n == null ? 100 : n * n;
    }

    public void retract(Sum sum, Long n) {
      sum.total -= n == null ? 100 : n * n;
    }

    @Override
    public Long getValue(Sum sum) {
      return sum.total;
    }
  }

  /** Shows how many digits its argument has. */
  public static final class Spelt extends ScalarFunction {
    public String eval(@DataTypeHint("DECIMAL(30, 4)") BigDecimal number) {
      return String.valueOf(number);
    }
  }
}
