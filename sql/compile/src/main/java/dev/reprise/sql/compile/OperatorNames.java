package dev.reprise.sql.compile;

import java.util.Set;
import java.util.TreeSet;

/**
 * Gives a pipeline's operators, or its outputs, names that Reprise allows and that no two share.
 */
final class OperatorNames {
  private static final int LONGEST_STEM = 28;

  private final Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /**
   * {@code owner} is any name from the script. One such as {@code totals-group-2} is taken as it
   * is.
   */
  String take(String owner, String suffix) {
    String plain = owner.replaceAll("[^\\w-]", "_").replaceFirst("^(?![A-Za-z])", "t");
    if (!suffix.isEmpty() && plain.matches(".{1," + LONGEST_STEM + "}" + suffix + "-\\d+")) {
      return unique(plain);
    }
    String wanted =
        plain.substring(
                0, Math.min(plain.length(), suffix.isEmpty() ? LONGEST_STEM + 16 : LONGEST_STEM))
            + suffix;
    return unique(wanted);
  }

  /** A name for an operator that serves one which has been named. */
  String beside(String operator, String kind) {
    return unique(operator + "-" + kind);
  }

  private String unique(String wanted) {
    String name = wanted;
    for (int number = 2; !taken.add(name); number++) {
      name = wanted + "-" + number;
    }
    return name;
  }
}
