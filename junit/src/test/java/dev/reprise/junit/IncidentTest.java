package dev.reprise.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.incident.show.Listing;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The bundle is of format 1, and must stay readable. Its operator is written again here, in another
 * pipeline and with classes of other names.
 */
class IncidentTest {
  private static final String BUNDLE = "incidents/skewed-eta.bundle";
  private static final String APPROVED = "incidents/skewed-eta.approved.jsonl";
  private static final PipelineDefinition BUGGY = estimating(leg -> leg.n > 1);
  private static final PipelineDefinition FIXED = estimating(leg -> leg.legMs >= 0);

  record Leg(
      long scanId,
      String parcel,
      long since,
      int n,
      long ts,
      String depot,
      int hopsLeft,
      long legMs) {}

  record Speed(long k, long paceMs) {}

  record Eta(long scanId, String parcel, long since, int n, String depot, long k, long eta) {}

  private static PipelineDefinition estimating(Predicate<Leg> counts) {
    return estimating("estimate", counts);
  }

  private static PipelineDefinition estimating(String name, Predicate<Leg> counts) {
    return pipeline ->
        pipeline
            .read("legs", Leg.class)
            .untimed()
            .keyBy(Leg::depot)
            .process(
                name,
                Speed.class,
                Eta.class,
                (leg, state, out) -> {
                  Speed old = state.orElse(new Speed(0, 300_000));
                  long drift = counts.test(leg) ? Math.floorDiv(leg.legMs - old.paceMs, 16) : 0;
                  Speed now = state.set(new Speed(old.k + 1, old.paceMs + drift));
                  long eta = leg.ts + leg.hopsLeft * now.paceMs;
                  out.emit(
                      new Eta(leg.scanId, leg.parcel, leg.since, leg.n, leg.depot, now.k, eta));
                })
            .writeTo("estimates");
  }

  record LaterLeg(
      @Nullable String van,
      long scanId,
      String parcel,
      long since,
      int n,
      long ts,
      String depot,
      int hopsLeft,
      long legMs) {}

  record LaterSpeed(long k, long slowestMs, long paceMs) {}

  record LaterEta(
      long scanId,
      @Nullable String van,
      String parcel,
      long since,
      int n,
      String depot,
      long k,
      long eta) {}

  /** The same, after its input, state and output have each gained a field. */
  private static PipelineDefinition later(Predicate<Leg> counts) {
    return pipeline ->
        pipeline
            .read("legs", LaterLeg.class)
            .untimed()
            .keyBy(LaterLeg::depot)
            .process(
                "estimate",
                LaterSpeed.class,
                LaterEta.class,
                (leg, state, out) -> {
                  LaterSpeed old = state.orElse(new LaterSpeed(0, 0, 300_000));
                  var before =
                      new Leg(
                          leg.scanId,
                          leg.parcel,
                          leg.since,
                          leg.n,
                          leg.ts,
                          leg.depot,
                          leg.hopsLeft,
                          leg.legMs);
                  long drift = counts.test(before) ? Math.floorDiv(leg.legMs - old.paceMs, 16) : 0;
                  LaterSpeed now =
                      state.set(
                          new LaterSpeed(
                              old.k + 1, Math.max(old.slowestMs, leg.legMs), old.paceMs + drift));
                  long eta = leg.ts + leg.hopsLeft * now.paceMs;
                  out.emit(
                      new LaterEta(
                          leg.scanId,
                          leg.van,
                          leg.parcel,
                          leg.since,
                          leg.n,
                          leg.depot,
                          now.k,
                          eta));
                })
            .writeTo("estimates");
  }

  @Test
  void aFailureSaysIfAnEarlierReleasesCopiesMayBeItsCause() {
    record Order(List<Long> items, List<Long> view) {
      long withFee() {
        items.add(5L);
        return view.stream().mapToLong(it -> it).sum();
      }
    }
    PipelineDefinition code =
        pipeline -> {
          var orders =
              pipeline
                  .read("in", Long.class)
                  .untimed()
                  .map(
                      Order.class,
                      price -> {
                        List<Long> items = new ArrayList<>(List.of(price));
                        return new Order(items, Collections.unmodifiableList(items));
                      });
          orders.map(Long.class, Order::withFee).writeTo("out");
          orders.map(Long.class, Order::withFee).writeTo("out");
        };
    Replayed replay =
        Incident.file(Path.of("../incident/src/test/resources/copies/0.4.0.bundle")).replay(code);

    assertThatThrownBy(replay::assertMatchesProduction).hasMessageContaining("0.4.0's copies");
    assertThatThrownBy(() -> replay.assertMatchesApproved(APPROVED))
        .hasMessageContaining("0.4.0's copies");
  }

  @Test
  void resourcesAreFoundByTheirCompiledCopiesWhateverTheWorkingFolder(@TempDir Path project)
      throws Exception {
    Path sources = Files.createDirectories(project.resolve("src/test/resources"));
    Path compiled = Files.createDirectories(project.resolve("out/test"));
    Files.createFile(sources.resolve("a b.bundle"));
    Files.createFile(compiled.resolve("a b.bundle"));
    ClassLoader own = Thread.currentThread().getContextClassLoader();
    try (var ide = new URLClassLoader(new URL[] {compiled.toUri().toURL()})) {
      Thread.currentThread().setContextClassLoader(ide);
      assertThat(Resources.folderOf("a b.bundle")).isEqualTo(sources);
    } finally {
      Thread.currentThread().setContextClassLoader(own);
    }
  }

  @Test
  void aTestOfAnEarlierReleaseOutlivesNewFieldsAndStillCatchesTheBug(@TempDir Path dir) {
    Incident incident = Incident.resource(BUNDLE);
    incident.replay(later(leg -> leg.legMs >= 0)).assertMatchesApproved(APPROVED);
    assertFails(
        () -> incident.replay(later(leg -> leg.n > 1)).assertMatchesApproved(APPROVED),
        "line 9",
        "record.eta");

    String withState = dir.resolve("state.jsonl").toString();
    approving(() -> incident.replay(FIXED).assertMatchesApprovedWithState(withState));
    incident.replay(later(leg -> leg.legMs >= 0)).assertMatchesApprovedWithState(withState);
  }

  /** The same events, as this release writes them. */
  private static Incident keptNow(Path dir) throws IOException {
    Path file = dir.resolve("now.bundle");
    try (Bundle old = Bundle.open(Path.of("src/test/resources", BUNDLE));
        var out = new BundleWriter(file)) {
      out.addFramesOf(old);
      out.addCellsOf(old);
      out.commit(old.contents(), null);
    }
    return Incident.file(file);
  }

  @Test
  void aFieldThatNobodyApprovedFailsTheTest(@TempDir Path dir) throws IOException {
    Incident incident = keptNow(dir);
    incident.replay(FIXED).assertMatchesApproved(APPROVED);
    assertFails(
        () -> incident.replay(later(leg -> leg.legMs >= 0)).assertMatchesApproved(APPROVED),
        "record.van");
  }

  /** Notes each leg in a file, and goes on whatever stops that. */
  public static final class Noting implements PipelineDefinition {
    @Override
    public void define(Pipeline pipeline) {
      String notes = pipeline.parameter("notes");
      estimating(
              leg -> {
                try {
                  Files.writeString(Path.of(notes), leg.parcel);
                } catch (IOException | Error _) {
                  // A note is not worth a failure.
                }
                return leg.legMs >= 0;
              })
          .define(pipeline);
    }
  }

  @Test
  void aSideEffectIsStoppedAndFailsTheTestUnlessItIsAllowed(@TempDir Path dir) throws IOException {
    Path notes = dir.resolve("notes");
    Incident incident = keptNow(dir).set("notes", notes.toString());
    assertFails(() -> incident.replay(Noting.class), "Files.writeString", "allowingIo");
    assertThat(notes).doesNotExist();

    incident.allowingIo().replay(Noting.class).assertMatchesApproved(APPROVED);
    assertThat(notes).exists();
  }

  private static PipelineDefinition needing(String parameter) {
    return pipeline -> {
      long least = Long.parseLong(pipeline.parameter(parameter));
      estimating(leg -> leg.legMs >= least).define(pipeline);
    };
  }

  @Test
  void aNewParameterIsGivenOnceForAllKeptTestsOrInOne() {
    Incident.resource(BUNDLE).replay(needing("shortest-leg")).assertMatchesApproved(APPROVED);
    assertFails(
        () ->
            Incident.resource(BUNDLE)
                .set("shortest-leg", "-1")
                .replay(needing("shortest-leg"))
                .assertMatchesApproved(APPROVED),
        "record.eta");
    assertFails(
        () -> Incident.resource(BUNDLE).replay(needing("other")),
        "incidents/parameters.properties: other=VALUE");
  }

  record Tally(Map<String, Long> counts) {}

  @Test
  void aMapThatGainsAKeyIsAChange(@TempDir Path dir) {
    Function<Map<String, Long>, Replayed> emitting =
        counts ->
            Incident.resource(BUNDLE)
                .replay(pipeline ->
                    pipeline
                        .read("legs", Leg.class)
                        .untimed()
                        .keyBy(Leg::depot)
                        .process(
                            "estimate",
                            Speed.class,
                            Tally.class,
                            (_, _, out) -> out.emit(new Tally(counts)))
                        .writeTo("estimates"));
    String file = dir.resolve("map.jsonl").toString();
    approving(() -> emitting.apply(Map.of("a", 1L)).assertMatchesApproved(file));
    assertFails(
        () -> emitting.apply(Map.of("a", 1L, "k", 1L)).assertMatchesApproved(file), "line 1");
  }

  private static void approving(Runnable test) {
    System.setProperty("reprise.approve", "true");
    try {
      test.run();
    } finally {
      System.clearProperty("reprise.approve");
    }
  }

  private static void assertFails(ThrowingCallable test, String... phrases) {
    assertThatExceptionOfType(AssertionError.class)
        .isThrownBy(test)
        .withMessageContainingAll(phrases);
  }

  @Test
  void theBugReproducesAndIsNotApproved() {
    Replayed replayed = Incident.resource(BUNDLE).replay(BUGGY).assertMatchesProduction();
    assertFails(
        () -> replayed.assertMatchesApproved(APPROVED),
        "line 9",
        "record.eta",
        "-Dreprise.approve=true");
    assertFails(() -> replayed.assertFirstDivergenceAt(138), "identical");
  }

  @Test
  void theFixDivergesAndIsApproved() {
    Replayed replayed = Incident.resource(BUNDLE).replay(FIXED);
    replayed.assertFirstDivergenceAt(138).assertMatchesApproved(APPROVED);
    assertThat(replayed.single("estimates", Eta.class, eta -> eta.scanId == 2110).eta)
        .isEqualTo(1_798_762_003_894L);
    assertFails(replayed::assertMatchesProduction, "event 138", "eta: production");
    assertFails(() -> replayed.single("estimates", Eta.class, eta -> eta.n == 1), "expected one");
  }

  @Test
  void oneFlagApprovesOutputButNeverAnException(@TempDir Path dir) {
    String file = dir.resolve("new.jsonl").toString();
    Replayed buggy = Incident.resource(BUNDLE).replay(BUGGY);
    Replayed throwing = Incident.resource(BUNDLE).replay(estimating(leg -> 1 / (leg.n - 2) > 0));
    assertFails(() -> buggy.assertMatchesApprovedWithState(file), "is missing");
    approving(() -> {
      buggy.assertMatchesApprovedWithState(file);
      assertFails(() -> throwing.assertMatchesApproved(file), "ArithmeticException");
    });
    buggy.assertMatchesApprovedWithState(file);
    assertThat(Path.of(file)).content().hasLineCount(10).contains("\"pace_ms\"");
  }

  @Test
  void aMissingOrDamagedBundleFailsTheTest(@TempDir Path dir) throws IOException {
    assertFails(() -> Incident.resource("none.bundle").replay(FIXED), "cannot verify", "missing");
    byte[] whole = Files.readAllBytes(Path.of("src/test/resources", BUNDLE));
    Path cut = Files.write(dir.resolve("cut.bundle"), Arrays.copyOf(whole, whole.length - 1));
    assertFails(() -> Incident.file(cut).replay(FIXED), "cannot verify", "damaged");
  }

  @Test
  void theStateAfterAnEventIsApprovedAndOutlivesNewFields(@TempDir Path dir) throws Exception {
    List<String> ids = new ArrayList<>();
    Listing.show(
        Resources.folderOf(BUNDLE).resolve(BUNDLE), null, it -> ids.add(it.path("event").asText()));
    ids.removeIf(String::isEmpty);
    Incident incident = Incident.resource(BUNDLE).withStateAfter(ids.getLast());
    Path file = dir.resolve("state.jsonl");
    approving(() -> incident.replay(FIXED).assertMatchesApproved(file.toString()));

    incident.replay(later(leg -> leg.legMs >= 0)).assertMatchesApproved(file.toString());
    Files.writeString(file, Files.readString(file).replace("\"pace_ms\":", "\"pace_ms\":1"));
    assertFails(
        () -> incident.replay(FIXED).assertMatchesApproved(file.toString()), "holds.state.pace_ms");
  }

  /** Its field holds more than a simple value, and its output shows the default zone's offset. */
  public static final class Zoned implements PipelineDefinition {
    private final Set<String> closed = Set.of("none");
    private final Pattern anyDepot = Pattern.compile(".*");

    @Override
    public void define(Pipeline pipeline) {
      pipeline
          .read("legs", Leg.class)
          .untimed()
          .keyBy(Leg::depot)
          .process(
              "estimate",
              Speed.class,
              String.class,
              (leg, _, out) -> {
                if (!closed.contains(leg.depot) && anyDepot.matcher(leg.depot).matches()) {
                  out.emit(ZoneId.systemDefault().getId());
                }
              })
          .writeTo("estimates");
    }
  }

  @Test
  void aDefinitionWithAnyFieldsGetsProductionsZone() {
    TimeZone own = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Pacific/Chatham"));
    try {
      Incident incident = Incident.resource(BUNDLE);
      for (Replayed replayed :
          List.of(incident.replay(Zoned.class), incident.replay(new Zoned()))) {
        assertThat(replayed.outputs("estimates", String.class))
            .isNotEmpty()
            .doesNotContain("Pacific/Chatham");
      }
    } finally {
      TimeZone.setDefault(own);
    }
  }

  /** A test sets it up through a final field. */
  public static final class Labelled implements PipelineDefinition {
    static final class Settings {
      String label = "as made";
    }

    final Settings settings = new Settings();

    @Override
    public void define(Pipeline pipeline) {
      pipeline
          .read("legs", Leg.class)
          .untimed()
          .keyBy(Leg::depot)
          .process(
              "estimate",
              Speed.class,
              String.class,
              (_, _, out) -> out.emit(String.format("%s.", settings.label)))
          .writeTo("estimates");
    }
  }

  /** Keeps what its parameter says in a static field, and as the default zone. */
  static final class Rezoned implements PipelineDefinition {
    private static final List<String> SEEN = new ArrayList<>();

    @Override
    public void define(Pipeline pipeline) {
      String zone = pipeline.parameter("zone", "");
      if (!zone.isEmpty()) {
        SEEN.add(zone);
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
      }
      pipeline
          .read("legs", Leg.class)
          .untimed()
          .keyBy(Leg::depot)
          .process(
              "estimate",
              Speed.class,
              String.class,
              (_, _, out) -> out.emit(ZoneId.systemDefault() + " " + SEEN))
          .writeTo("estimates");
    }
  }

  @Test
  void aTestDoesNotGetWhatAnEarlierOneSet() {
    assertThat(
            Incident.resource(BUNDLE)
                .set("zone", "Asia/Tokyo")
                .replay(Rezoned.class)
                .outputs("estimates", String.class))
        .isNotEmpty()
        .allMatch(it -> it.endsWith("[Asia/Tokyo]"));
    assertThat(Incident.resource(BUNDLE).replay(Rezoned.class).outputs("estimates", String.class))
        .isNotEmpty()
        .noneMatch(it -> it.contains("Tokyo"));
  }

  /** Its library fails in a second class loader, as the JVM makes a real one do. */
  static final class Linked implements PipelineDefinition {
    static final class Library {
      static {
        if (Thread.currentThread().getName().endsWith(" linked")) {
          throw new UnsatisfiedLinkError("already loaded in another classloader");
        }
        Thread.currentThread().setName(Thread.currentThread().getName() + " linked");
      }

      private Library() {}

      static native long checksum();

      static String name() {
        return "library";
      }
    }

    @Override
    public void define(Pipeline pipeline) {
      pipeline
          .read("legs", Leg.class)
          .untimed()
          .keyBy(Leg::depot)
          .process("estimate", Speed.class, String.class, (_, _, out) -> out.emit(Library.name()))
          .writeTo("estimates");
    }
  }

  @Test
  void aNativeLibraryServesSeveralTests() {
    String name = Thread.currentThread().getName();
    try {
      for (int test = 0; test < 2; test++) {
        assertThat(
                Incident.resource(BUNDLE).replay(Linked.class).outputs("estimates", String.class))
            .containsOnly("library");
      }
    } finally {
      Thread.currentThread().setName(name);
    }
  }

  @Test
  void whatATestHasSetUpStays() {
    var definition = new Labelled();
    definition.settings.label = "as set";

    assertThat(Incident.resource(BUNDLE).replay(definition).outputs("estimates", String.class))
        .containsOnly("as set.");
  }
}
