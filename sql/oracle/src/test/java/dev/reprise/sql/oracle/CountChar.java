package dev.reprise.sql.oracle;

import org.apache.flink.table.functions.ScalarFunction;

/** The function that Nexmark's q14 calls. */
public final class CountChar {
  public long eval(String text, String character) {
    return text.chars().filter(c -> c == character.charAt(0)).count();
  }

  /** Flink needs a function to extend its own class. */
  public static final class ForFlink extends ScalarFunction {
    public long eval(String text, String character) {
      return new CountChar().eval(text, character);
    }
  }
}
