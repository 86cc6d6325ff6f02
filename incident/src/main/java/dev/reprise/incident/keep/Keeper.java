package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.graph.PipelineChoice;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Code;
import dev.reprise.replay.Comparability;
import dev.reprise.replay.Premise;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.UnrecordedNeeds;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.FieldPaths;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.WholeHashes;
import dev.reprise.replay.verify.WideChains;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns an incident and its fix into a JUnit test of a project's current code. */
public final class Keeper {
  private static final int MAX_BYTES = 1_000_000;
  private static final int TEXTS_SHOWN = 20;
  private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,99}");

  /**
   * A test that was written, after it was shown to fail on production's code and pass on the fix.
   *
   * @param test the name of its class
   * @param bytes of all the files
   * @param premise which real run its approved lines are of
   * @param failure how it fails on production's code
   * @param byParameters whether the parameters that it sets are the whole fix
   * @param failsOnSilence whether it fails on code that emits nothing, as all but a crash's must
   * @param causes the events just after which the state is approved
   * @param productionData what committing the files puts into the project's history
   * @param disguised the fields whose values have pseudonyms
   * @param todo what is left to check or to add to the project
   */
  public record Kept(
      String test,
      List<String> files,
      long bytes,
      String scope,
      String premise,
      String failure,
      boolean byParameters,
      boolean failsOnSilence,
      List<String> causes,
      List<String> productionData,
      List<String> disguised,
      List<String> todo) {

    @Override
    public String toString() {
      List<String> lines = new ArrayList<>();
      lines.add(String.format(Locale.ROOT, "kept %s as %s (%,d bytes):", scope, test, bytes));
      files.forEach(file -> lines.add("  " + file));
      lines.add("It approves what the fix gives " + premise + ".");
      lines.add(
          byParameters
              ? "The test passes with the parameters that it sets, and fails on production's code"
                  + " without them:"
              : "The test passes on the fix, and fails on production's code:");
      failure.lines().forEach(line -> lines.add("  " + line));
      lines.add(
          failsOnSilence
              ? "It also fails on code that emits nothing."
              : "The fix emits nothing for this event, so the test shows only that it does not"
                  + " throw, and what state it leaves.");
      lines.add("Committing it puts this production data into git:");
      productionData.forEach(item -> lines.add("  - " + item));
      if (!disguised.isEmpty()) {
        lines.add("The values of %s are pseudonyms.".formatted(String.join(", ", disguised)));
      }
      lines.add(
          "Read it with `reprise show`. To hide %s, delete these files and keep again with --pseudonyms."
              .formatted(disguised.isEmpty() ? "fields" : "more fields"));
      lines.addAll(todo);
      return String.join("\n", lines);
    }
  }

  private Keeper() {}

  /**
   * How to keep a test.
   *
   * @param name of the files and the test; null makes one from the operator and epoch
   * @param disguised the fields whose values get pseudonyms
   * @param answers a file of {@link Answers}, which is kept with the test
   * @param parameters those that the fix adds or changes
   * @param script the path in the project of the script that the fix was compiled from, if it was
   */
  public record Options(
      @Nullable String name,
      List<String> disguised,
      @Nullable Path answers,
      Map<String, String> parameters,
      @Nullable String script) {
    public Options(
        @Nullable String name,
        List<String> disguised,
        @Nullable Path answers,
        Map<String, String> parameters) {
      this(name, disguised, answers, parameters, null);
    }

    public Options(@Nullable String name, List<String> disguised, @Nullable Path answers) {
      this(name, disguised, answers, Map.of());
    }

    public Options {
      if (answers != null && !disguised.isEmpty()) {
        throw new IllegalArgumentException(
            "answers name production's values, so they can't go with pseudonyms");
      }
    }
  }

  /** As the longer form, with no pseudonyms or answers. */
  public static Kept keep(Path file, Path fixedJar, Path project, @Nullable String name)
      throws CannotVerify {
    return keep(file, fixedJar, project, new Options(name, List.of(), null), Progress.NONE);
  }

  /** As the longest form, with no store. */
  public static Kept keep(
      Path file, @Nullable Path fixedJar, Path project, Options options, Progress progress)
      throws CannotVerify {
    return keep(file, fixedJar, project, options, WideChains.NONE, progress);
  }

  /**
   * Writes a test, a small bundle without code, and the approved output. It replaces no file.
   *
   * @param fixedJar null if the parameters are the whole fix
   * @throws CannotVerify if the test would not fail before the fix and pass after it
   */
  public static Kept keep(
      Path file,
      @Nullable Path fixedJar,
      Path project,
      Options options,
      WideChains store,
      Progress progress)
      throws CannotVerify {
    String name = options.name;
    if (!Files.isDirectory(project)) {
      throw new IllegalArgumentException(project + " must be the folder of the pipeline's project");
    }
    if (name != null && !NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "'" + name + "' can't name a test: use a letter, then letters, digits, '-' or '_'");
    }
    try (Bundle fetched = Bundle.open(file);
        var scratch = new Scratch()) {
      Answers given = Answers.of(options.answers).set(options.parameters);
      UnrecordedNeeds.allowFor(fetched, fixedJar, given, scratch);
      Comparability.check(fetched, fixedJar, given, scratch);
      Replay.Completed completed = Replay.complete(file, fixedJar, given, store, scratch);
      return keep(
          completed, fetched.contents(), fixedJar, given, project, options, scratch, progress);
    } catch (IllegalArgumentException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new CannotVerify(e);
    }
  }

  private static Kept keep(
      Replay.Completed events,
      Contents fetched,
      @Nullable Path fixedJar,
      Answers given,
      Path project,
      Options options,
      Scratch scratch,
      Progress progress)
      throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(events.bundle());
        ChainParts parts = ChainParts.of(bundle, scratch);
        Code buggy = Code.of(bundle, scratch);
        Code fixed = Code.of(fixedJar, bundle, scratch)) {
      var shrinker =
          new Shrinker(
              Answers.of(options.answers).givenTo(buggy),
              given.givenTo(fixed),
              false,
              scratch,
              progress);
      Shrinker.Cut cut;
      Shrinker.Shrunk shrunk;
      try (Bundle exact = Bundle.open(WholeHashes.copy(bundle, buggy, scratch).file())) {
        cut = shrinker.shrink(exact, fetched);
        shrunk = cut.test();
        shrinker = shrunk.failsOnSilence() ? shrinker : shrinker.allowingSilence();
        if (buggy.hasOlder()) {
          shrinker.checkFailsOn(
              Answers.of(options.answers)
                  .set(fixedJar == null ? Map.of() : options.parameters)
                  .givenTo(buggy.newest()),
              shrunk,
              exact);
        }
      } catch (CannotVerify e) {
        throw events.lacks() == null ? e : new CannotVerify(e.getMessage() + "\n" + events.lacks());
      }
      List<String> textsLeft = List.of();
      if (!options.disguised.isEmpty()) {
        var pseudonymiser =
            Pseudonymiser.of(
                shrunk.files(),
                bundle,
                fixedJar,
                options.disguised,
                new UserData(List.of(shrinker.buggy(), shrinker.fixed()), scratch));
        Disguised hidden = Disguised.of(shrinker, shrunk, pseudonymiser);
        shrunk = hidden.test();
        textsLeft = hidden.by().textsLeft();
      }
      if (fixedJar != null && !(options.parameters.isEmpty() && given.withheld().isEmpty())) {
        shrunk = shrinker.failingOn(given.givenTo(buggy), shrunk);
      }
      try (Bundle small = Bundle.open(shrunk.file())) {
        var test =
            new TestSource(
                options.name == null ? defaultName(small.contents()) : options.name,
                PipelineChoice.resolve(fixed.get(), parametersOf(small, scratch)).getClass(),
                options.script(),
                small.contents(),
                Premise.of(List.of(parts.all().get(cut.part())), parts),
                shrunk.byState(),
                shrunk.causes(),
                shrunk.second(),
                options.answers == null
                    ? null
                    : Files.writeString(
                        scratch.file(".jsonl"),
                        given.linesOfWithheld() + Files.readString(options.answers)),
                options.parameters);
        return write(
            test,
            shrunk,
            fixedJar == null,
            small,
            options.disguised,
            todo(project, Review.of(cut, parts, fetched, small.contents(), events), textsLeft),
            project,
            scratch);
      }
    }
  }

  private static String defaultName(Contents contents) {
    String what = contents.crash() == null ? "-epoch-" : "-crash-";
    return ("incident-" + contents.operator() + what + contents.lastEpoch())
        .replaceAll("[^A-Za-z0-9_-]", "-");
  }

  private static Kept write(
      TestSource test,
      Shrinker.Shrunk shrunk,
      boolean byParameters,
      Bundle small,
      List<String> disguised,
      List<String> todo,
      Path project,
      Scratch scratch)
      throws IOException, CannotVerify {
    List<String> approved = shrunk.after().lines(shrunk.byState());
    Path resources = project.resolve(Approval.RESOURCES);
    Map<Path, byte[]> files = new LinkedHashMap<>();
    files.put(project.resolve(test.path()), test.text().getBytes(UTF_8));
    files.put(resources.resolve(test.bundle()), Files.readAllBytes(shrunk.file()));
    files.put(resources.resolve(test.approved()), Approval.file(approved));
    SecondStep second = shrunk.second();
    if (second != null) {
      files.put(resources.resolve(test.secondBundle()), Files.readAllBytes(second.file()));
      files.put(resources.resolve(test.secondApproved()), Approval.file(second.approved()));
    }
    if (test.answersFile() != null) {
      files.put(resources.resolve(test.answers()), Files.readAllBytes(test.answersFile()));
    }
    long bytes = files.values().stream().mapToLong(content -> content.length).sum();
    if (bytes > MAX_BYTES) {
      throw new CannotVerify(
          "the smallest test that tells the bug from the fix takes %s bytes, and the limit is %s"
              .formatted(bytes, MAX_BYTES));
    }
    for (Path path : files.keySet()) {
      if (Files.exists(path)) {
        throw new IllegalArgumentException(path + " exists; give the test another --name");
      }
    }
    for (var entry : files.entrySet()) {
      Files.createDirectories(entry.getKey().getParent());
      Files.write(entry.getKey(), entry.getValue(), StandardOpenOption.CREATE_NEW);
    }
    Transcript before = shrunk.before();
    return new Kept(
        test.className(),
        files.keySet().stream().map(Path::toString).toList(),
        bytes,
        small.contents().scope(),
        test.premise(),
        before.thrown() != null
            ? "it throws " + before.thrown()
            : before.differenceFrom(approved, shrunk.byState()).orElseThrow(),
        byParameters,
        shrunk.failsOnSilence(),
        shrunk.causes(),
        productionData(small, approved.size(), second, scratch),
        disguised,
        todo);
  }

  private static List<String> productionData(
      Bundle small, int approvedLines, @Nullable SecondStep second, Scratch scratch)
      throws IOException {
    List<String> data = new ArrayList<>();
    Set<String> parameters = new TreeSet<>();
    try (ChainParts parts = ChainParts.of(small, scratch)) {
      for (Bundle part : parts.all()) {
        try (Tape tape = part.tape()) {
          if (tape.next() instanceof Frame.Opening opening) {
            data.add(describe(part, new Describer(opening.plan(), opening.task())));
            parameters.addAll(opening.header().parameters().keySet());
          }
        }
      }
    }
    data.add(
        "their outputs, lookups and random values in production, and "
            + Plurals.of(approvedLines, "approved line"));
    if (second != null) {
      data.add(
          "for a second step, the fetched event with the state that the fix has just before it, and"
              + " "
              + Plurals.of(second.approved().size(), "approved line"));
    }
    if (!parameters.isEmpty()) {
      data.add("the values of the parameters " + String.join(", ", parameters));
    }
    data.add("the pipeline's schemas, and the names of its input files");
    return data;
  }

  private static String describe(Bundle part, Describer task) throws IOException {
    long events = part.contents().events();
    String fields = FieldPaths.of(task.schema(task.operator().inputSchema()));
    if (task.operator().keySchema() == null) {
      return "%s of %s, with %s and any others"
          .formatted(Plurals.of(events, "whole line"), task.operator().name(), fields);
    }
    List<String> keys = new ArrayList<>();
    var tables = new StringBuilder();
    part.forEachCell(cell -> {
      Plan.Operator table = task.table(Bytes.of(cell.key()));
      if (table == null) {
        keys.add("key " + task.key(Bytes.of(cell.key())));
      } else {
        tables.append(
            "; and %s of the table %s, with %s"
                .formatted(
                    Plurals.of(cell.parts().size(), "row"),
                    table.name(),
                    FieldPaths.of(task.schema(table.stateSchema()))));
      }
    });
    return "%s of %s in %s, with %s; and the state before, with %s%s"
        .formatted(
            Plurals.of(events, "event"),
            String.join(" and ", keys),
            task.operator().name(),
            fields,
            FieldPaths.of(task.schema(task.operator().stateSchema())),
            tables);
  }

  private static List<String> todo(Path project, List<String> review, List<String> textsLeft)
      throws IOException {
    List<String> todo = new ArrayList<>();
    if (!textsLeft.isEmpty()) {
      todo.add(
          "Older values in keys and starting states got pseudonyms too, if the test can do without"
              + " them. Check that none of these, which stay as they are, is such a value: "
              + String.join(", ", textsLeft.subList(0, Math.min(textsLeft.size(), TEXTS_SHOWN)))
              + (textsLeft.size() > TEXTS_SHOWN
                  ? ", and " + (textsLeft.size() - TEXTS_SHOWN) + " more."
                  : "."));
    }
    todo.addAll(review);
    Path pom = project.resolve("pom.xml");
    if (!Files.exists(pom)
        || !new String(Files.readAllBytes(pom), UTF_8).contains("reprise-junit")) {
      todo.add(
          "Add dev.reprise:reprise-junit and org.junit.jupiter:junit-jupiter to the project's test"
              + " dependencies.");
    }
    return todo;
  }

  private static Map<String, String> parametersOf(Bundle bundle, Scratch scratch)
      throws IOException {
    try (ChainParts parts = ChainParts.of(bundle, scratch);
        Tape tape = parts.all().getFirst().tape()) {
      return tape.next() instanceof Frame.Opening opening
          ? opening.header().parameters()
          : Map.of();
    }
  }
}
