package dev.reprise.examples.screening.check;

import dev.reprise.examples.screening.Screening.Charge;
import dev.reprise.examples.screening.Screening.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Charges, whose ids are their places, and the rules in the order that they are issued. */
public record Charges(List<Charge> charges, List<Rule> rules) {
  private static final int FILES = 4;
  private static final int CHARGES_A_RULE = 500;

  /** A few cards and merchants have most of the charges. */
  public static Charges draw(int count, long seed) {
    var random = new Random(seed);
    var traffic = new Charges(new ArrayList<>(), new ArrayList<>());
    for (int id = 0; id < count; id++) {
      String card = "k" + random.nextInt(1 + random.nextInt(1 + count / 10));
      String merchant = "m" + random.nextInt(1 + random.nextInt(Merchants.COUNT));
      traffic.charges.add(new Charge(id, card, merchant, random.nextInt(10_000)));
    }
    for (int i = 0; i < Merchants.CATEGORIES + count / CHARGES_A_RULE; i++) {
      traffic.rules.add(
          new Rule("c" + i % Merchants.CATEGORIES, i + 1, random.nextInt(5000, 10_000)));
    }
    return traffic;
  }

  /** A card's charges are all in one file, and so have an order. */
  public void write(Path in) throws IOException {
    Path folder = Files.createDirectories(in.resolve("charges"));
    for (int i = 0; i < FILES; i++) {
      int file = i;
      Files.write(
          folder.resolve(file + ".jsonl"),
          charges.stream()
              .filter(it -> Math.floorMod(it.card().hashCode(), FILES) == file)
              .map(it ->
                  "{\"id\":%s,\"card\":\"%s\",\"merchant\":\"%s\",\"cents\":%s}"
                      .formatted(it.id(), it.card(), it.merchant(), it.cents()))
              .toList());
    }
    Files.write(
        Files.createDirectories(in.resolve("rules")).resolve("0.jsonl"),
        rules.stream()
            .map(it ->
                "{\"category\":\"%s\",\"version\":%s,\"limit\":%s}"
                    .formatted(it.category(), it.version(), it.limit()))
            .toList());
  }
}
