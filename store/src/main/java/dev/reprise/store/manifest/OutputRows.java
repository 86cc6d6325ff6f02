package dev.reprise.store.manifest;

import java.util.List;
import java.util.Map;

/**
 * What makes an output's lines of JSON readable as the rows of a table, without the code.
 *
 * @param schema Avro's, as JSON
 * @param key the columns by which a row replaces an earlier one, if any
 * @param decimals the digits that were declared for decimals, by their paths
 */
public record OutputRows(String schema, List<String> key, Map<String, Precision> decimals) {
  public record Precision(int digits, int scale) {}
}
