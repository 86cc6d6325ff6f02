package dev.reprise.cli;

/**
 * Runs a script once, so that the JVM can cache the classes of the planner, of javac and of a node.
 */
final class SqlStartupTraining {
  private static final String SCRIPT =
      """
      CREATE TABLE bids (item INT, price DECIMAL(8, 2), note STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
        WITH ('connector' = 'filesystem', 'path' = 'bids', 'format' = 'json');
      INSERT INTO bids VALUES (1, 2.5, 'a', TIMESTAMP '2000-01-01 00:00:00');
      SELECT UPPER(note), CAST(price / total AS STRING) FROM bids JOIN (
        SELECT item, SUM(price) AS total FROM TUMBLE(TABLE bids, DESCRIPTOR(ts), INTERVAL '1' MINUTE)
        GROUP BY item, window_start, window_end) USING (item) WHERE note <> '';
      """;

  private SqlStartupTraining() {}

  public static void main(String[] args) {
    System.exit(Reprise.run("sql", "-e", SCRIPT));
  }
}
