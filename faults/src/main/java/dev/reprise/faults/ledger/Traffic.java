package dev.reprise.faults.ledger;

import dev.reprise.faults.ledger.Ledger.Move;

/**
 * The ledger's input. A move is a function of the seed and its id, so a count records all that went
 * in. Event time passes at 1 ms a move, and no move is late.
 */
public record Traffic(long seed) {
  public static final int PARTITIONS = 8;

  public static final int BRANCHES = 97;
  private static final int LASTING_ACCOUNTS = 200_000;
  private static final int BRIEF_ACCOUNTS = 512;
  private static final long BRIEF_LIFE_MILLIS = 4_096;
  private static final long END_OF_TIME = 1L << 40;

  /** Half of the moves go to skewed accounts that stay open, and half to ones that soon close. */
  public Move move(long id) {
    long random = Ledger.mix(Ledger.mix(seed) + id);
    long amount = (random >>> 48) - 30_000;
    double uniform = (random >>> 8 & 0xffffff) / (double) (1 << 24);
    if ((random & 1) == 0) {
      int account = (int) (Math.pow(uniform, 4) * LASTING_ACCOUNTS);
      return new Move(id, id, "L" + account, account % BRANCHES, amount, END_OF_TIME);
    }
    int account = (int) (uniform * BRIEF_ACCOUNTS);
    long life = id / BRIEF_LIFE_MILLIS;
    long closesAt = (life + 1) * BRIEF_LIFE_MILLIS;
    return new Move(id, id, "B" + life + "-" + account, account % BRANCHES, amount, closesAt);
  }

  public static String file(int partition) {
    return "moves-" + partition + ".jsonl";
  }

  /** One partition's lines for the ids {@code from} up to, but without, {@code to}. */
  public String lines(int partition, long from, long to) {
    var lines = new StringBuilder();
    for (long id = from + Math.floorMod(partition - from, PARTITIONS); id < to; id += PARTITIONS) {
      append(lines, move(id));
    }
    return lines.toString();
  }

  /** The line that ends a partition: it fires every timer and closes every window. */
  public static String lastLine() {
    return append(new StringBuilder(), new Move(-1, 2 * END_OF_TIME, "", 0, 0, 0)).toString();
  }

  /** A line on which the pipeline throws. */
  public static String poisonLine(long id) {
    var poison = new Move(id, id, "L0", 0, Ledger.POISON, END_OF_TIME);
    return append(new StringBuilder(), poison).toString();
  }

  private static StringBuilder append(StringBuilder out, Move move) {
    out.append("{\"id\":").append(move.id()).append(",\"ts\":").append(move.ts());
    out.append(",\"account\":\"").append(move.account());
    out.append("\",\"branch\":").append(move.branch());
    out.append(",\"amount\":").append(move.amount());
    return out.append(",\"closesAt\":").append(move.closesAt()).append("}\n");
  }
}
