package dev.reprise.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.incident.Recording;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.Selection.Chain.Width;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.replay.verify.WideChains;
import dev.reprise.store.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds all that {@code replay} and {@code keep} say of a fix to a trial of it from the epoch that
 * they state. Each seed chooses the input, the last operator and the chains. For more seeds, give
 * {@code -Dseeds=200}.
 */
class ChainVerdictsTest {
  private static final Pattern DEPLOYED = Pattern.compile("deployed at epoch (\\d+)");
  private static final List<String> IN_THE_LAST_FUNCTION = List.of("shown", "stored");
  private static final List<String> FIXES =
      List.of("shown", "stored", "value", "filter", "count", "key", "edge", "input", "time", "lag");

  /** Each value of the parameter {@code fix} changes one thing. */
  public static class Shops extends Bank {
    public record Till(long tier, long spent) {}

    @Override
    public void define(Pipeline pipeline) {
      String fix = pipeline.parameter("fix", "");
      Flow<Payment> all =
          pipeline
              .read("in", Payment.class)
              .eventTime(
                  it -> it.amount() == 0 && fix.equals("time") ? 0 : it.ts(),
                  Duration.ofMillis(fix.equals("lag") ? 40 : 0));
      Flow<Payment> refunds =
          pipeline.read("refunds", Payment.class).eventTime(Payment::ts, Duration.ZERO);
      refunds.writeTo("posted");
      List.of("large", "turnover").forEach(all.filter(_ -> false)::writeTo);
      Flow<Payment> passed =
          all.filter(it -> it.amount() > (fix.equals("filter") ? 0 : 20))
              .map(Payment.class, it -> plus(it, fix.equals("value") ? it.amount() % 2 : 0))
              .keyBy(Payment::account)
              .process(
                  "first",
                  Long.class,
                  Payment.class,
                  (it, seen, out) -> {
                    if (seen.set(seen.orElse(0L) + 1) % (fix.equals("count") ? 5 : 4) != 2) {
                      out.emit(it);
                    }
                  });
      var shops =
          (switch (fix) {
                case "edge" -> passed.union(all.filter(it -> it.amount() < 0));
                case "input" -> passed.union(refunds);
                default -> passed;
              })
              .keyBy(it -> fix.equals("key") ? it.branch().replace('x', 'b') : it.branch());
      if (pipeline.parameter("last").equals("window")) {
        shops
            .window(Windows.tumbling(Duration.ofMillis(30)))
            .aggregate(
                "last",
                Running.class,
                Aggregate.sum((Payment it) -> it.amount() + (fix.equals("stored") ? 1 : 0)),
                (shop, window, sum) ->
                    new Running(window.end(), shop, fix.equals("shown") ? -sum : sum))
            .writeTo("running");
        return;
      }
      shops
          .process(
              "last",
              Till.class,
              Running.class,
              (it, state, out) -> {
                Till was = state.orElse(new Till(it.amount(), 0));
                long tier = fix.equals("stored") ? was.tier + 1 : was.tier;
                Till is = state.set(new Till(tier, was.spent + it.amount()));
                out.emit(new Running(it.id(), it.branch(), fix.equals("shown") ? is.spent : tier));
              })
          .writeTo("running");
    }

    private static Payment plus(Payment it, int more) {
      return new Payment(it.id(), it.account(), it.branch(), it.ts(), it.amount() + more);
    }
  }

  @TempDir Path dir;
  private SplittableRandom random;
  private final Map<List<Object>, List<String>> trials = new HashMap<>();

  static IntStream seeds() {
    int first = Integer.getInteger("first-seed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatAChainSaysOfAFixIsWhatATrialGives(int seed) throws Exception {
    random = new SplittableRandom(seed);
    try (Recording run = produce(seed % 2 == 0 ? "window" : "process", 6, 12)) {
      for (String fix : FIXES) {
        Width width = List.of(Width.OWN, Width.OWN, Width.CHEAP, Width.ALL).get(random.nextInt(4));
        Integer epochs = random.nextBoolean() ? null : random.nextInt(3);
        check(run, fix, new Selection.Chain(lastLine(run).get(0), epochs, width), false);
        check(run, fix, new Selection.Chain(lastLine(run).get(0), null, Width.OWN), true);
      }
    }
  }

  @Tag("slow")
  @Test
  void soItIsForAKeyThatWasBusyFor400Epochs() throws Exception {
    random = new SplittableRandom(0);
    try (Recording run = produce("process", 400, 0)) {
      for (String fix : List.of("shown", "stored", "value")) {
        check(run, fix, new Selection.Chain(lastLine(run).get(0), null, Width.OWN), false);
      }
    }
  }

  /** Its id and its text. */
  private static List<String> lastLine(Recording run) throws Exception {
    String line =
        new Published(run)
            .lines("running").stream().filter(it -> it.contains("\"b0\"")).toList().getLast();
    return List.of(run.find(line).getFirst().id(), line);
  }

  private void check(Recording run, String fix, Selection.Chain selection, boolean stored)
      throws Exception {
    String what = "%s on %s, %s the store".formatted(fix, selection, stored ? "with" : "without");
    Path chain = Files.copy(run.fetch(selection), Files.createTempDirectory(dir, "").resolve("c"));
    WideChains store = stored ? run.wideChains() : WideChains.NONE;
    Map<String, String> set = Map.of("fix", fix);
    long id = Json.MAPPER.readTree(lastLine(run).get(1)).get("id").asLong();

    var printed = new ByteArrayOutputStream();
    Verdict verdict = Recording.judge(chain, new Answers().set(set), printed, store).verdict();
    assertThat(verdict.verdict()).as(what).isNotEqualTo(Verdict.Outcome.IDENTICAL);
    if (verdict.verdict() == Verdict.Outcome.DIVERGED) {
      assertThat(printed.toString(UTF_8).lines().filter(it -> it.contains("total")))
          .as("%s: %s", what, verdict)
          .isSubsetOf(trial(run, fix, verdict.toString()));
    }

    Path project = Files.createTempDirectory(dir, "project");
    var options = new Keeper.Options("it", List.of(), null, set);
    Keeper.Kept kept;
    try {
      kept = Keeper.keep(chain, null, project, options, store, Progress.NONE);
    } catch (CannotVerify e) {
      assertThat(fix).as("%s: %s", what, e).isNotIn(IN_THE_LAST_FUNCTION);
      return;
    }
    List<String> approved = approved(project, id);
    assertThat(approved).as("%s: %s", what, kept).isSubsetOf(trial(run, fix, kept.toString()));
    if (IN_THE_LAST_FUNCTION.contains(fix)) {
      assertThat(approved).as("%s: %s", what, kept).isNotEmpty();
    }
  }

  /** The lines with this id that a test approves as the corrected ones, in its last step. */
  private static List<String> approved(Path project, long id) throws IOException {
    Path second = project.resolve("src/test/resources/incidents/it.line.approved.jsonl");
    List<String> lines = new ArrayList<>();
    for (String text :
        Files.readAllLines(
            Files.exists(second) ? second : second.resolveSibling("it.approved.jsonl"))) {
      JsonNode line = Json.MAPPER.readTree(text);
      if (line.path("to").asText().equals("running") && line.at("/record/id").asLong() == id) {
        lines.add(line.get("record").toString());
      }
    }
    return lines;
  }

  /** All the lines if the fix is deployed where a result says, or else with the pipeline. */
  private List<String> trial(Recording run, String fix, String result) throws Exception {
    Matcher stated = DEPLOYED.matcher(result);
    long from = stated.find() ? Long.parseLong(stated.group(1)) : 1;
    if (!trials.containsKey(List.of(fix, from))) {
      Path corrections = dir.resolve(fix + from);
      Trial.run(
          run.store,
          Recording.NAME,
          new Trial.Subject(null, new Answers().set(Map.of("fix", fix))),
          EpochRange.fromEpoch(from),
          corrections,
          Progress.NONE);
      trials.put(List.of(fix, from), new Published(run).corrected(corrections).lines("running"));
    }
    return trials.get(List.of(fix, from));
  }

  /** Each epoch has a payment to b0, and perhaps others. A heartbeat's time lies ahead. */
  private Recording produce(String last, int epochs, int others) throws Exception {
    Path in = Files.createFile(Files.createDirectory(dir.resolve("file")).resolve("a.jsonl"));
    Path refunds = Files.createDirectory(dir.resolve("refunds"));
    Files.write(refunds.resolve("a.jsonl"), Json.bytes(new Bank.Payment(-1, "r", "b0", 1, -9)));
    Recording run =
        new Recording(dir.resolve("run"), 1)
            .set(Map.of("last", last))
            .use(
                Shops.class, Map.of("in", in.getParent() + "?follow=true", "refunds", "" + refunds))
            .start(1, Set.of("in", "refunds", "first", "last"));
    long id = 0;
    for (int epoch = 0; epoch < epochs; epoch++) {
      var lines = new StringBuilder();
      for (int i = 0; i <= others; i++, id++) {
        int amount =
            i == 0
                ? random.nextInt(21, 99)
                : List.of(-5, 0, 7, 12, 31, 44, 57).get(random.nextInt(7));
        String branch = i == 0 ? "b0" : List.of("b0", "b1", "x0").get(random.nextInt(3));
        String account = others == 0 ? "a" : "a" + random.nextInt(20);
        long time = 3 * id + (amount == 0 ? 25 : 0);
        lines.append(
            new String(Json.bytes(new Bank.Payment(id, account, branch, time, amount)), UTF_8));
        lines.append('\n');
      }
      Files.writeString(in, lines, StandardOpenOption.APPEND);
      run.awaitEvents(others + (epoch == 0 ? 2 : 1)).commit();
    }
    return run.stop();
  }
}
