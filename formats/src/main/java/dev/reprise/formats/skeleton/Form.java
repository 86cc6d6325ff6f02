package dev.reprise.formats.skeleton;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One way in which an object or an array is written, such as one producer's for one case of a
 * sealed type.
 *
 * @param made the record, list or map that it is read as, or null if it is only checked
 * @param opening text that it always starts with
 * @param caseName in quotes, as it is written; empty unless it is a sealed type's case
 * @param series its members, in the order in which they are tried. The members of a series have
 *     always followed one another, and a series that opens comes before all that do not.
 * @param shuffled whether its members come in any order
 */
record Form(
    @Nullable TargetType made,
    String opening,
    String caseName,
    List<List<Item>> series,
    boolean shuffled) {
  /** The bit of the field that names a case, in a long that has one for each field. */
  static final int CASE_BIT = 63;

  /**
   * A member, or the end: its lead and the fixed text around its hole. Together they match nothing
   * but valid JSON.
   *
   * @param before a {@link Template}, as is {@code after}
   * @param field its index in the record, or {@link #CASE_BIT}, or -1
   * @param target null if it is only checked
   */
  record Item(
      String lead,
      String name,
      Token.Sort sort,
      String before,
      Hole hole,
      String after,
      int field,
      @Nullable TargetType target) {
    boolean opens() {
      return lead.charAt(0) == '{' || lead.charAt(0) == '[';
    }

    boolean closes() {
      return sort == Token.Sort.END;
    }
  }
}
