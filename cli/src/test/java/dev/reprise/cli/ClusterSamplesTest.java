package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.reprise.client.CodeFiles;
import dev.reprise.history.EpochRange;
import dev.reprise.history.Trial;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.incident.search.Finder;
import dev.reprise.protocol.Term;
import dev.reprise.protocol.access.AccessLog;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.sql.compile.SqlCompiler;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Today's code reads the store of a real node of each release, which ran a script of SQL, and from
 * 0.7.0 a pipeline in Java too. If this fails, mend the code, not the samples.
 */
@Tag("slow")
@Isolated // It keeps every core busy.
@ParameterizedClass
@MethodSource("samples")
class ClusterSamplesTest {
  private static final String NAME = "shop";

  /** Order 4500 was paid with 4500 % 89 cents. The sample's bundle leads to this row. */
  private static final String ROW = "{\"kind\":\"interval\",\"id\":4500,\"amount\":50.00}";

  @Parameter Path sample;
  @TempDir Path dir;
  private final Store store = new MemoryStore();

  static List<Path> samples() throws IOException {
    try (var files = Files.list(Path.of("src/test/resources/samples"))) {
      return files.filter(it -> it.toString().endsWith(".zip")).sorted().toList();
    }
  }

  @BeforeEach
  void open() throws IOException {
    try (var zip = new ZipInputStream(Files.newInputStream(sample))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (!entry.isDirectory()) {
          store.put(entry.getName(), ByteBuffer.wrap(zip.readAllBytes()));
        }
      }
    }
  }

  @Test
  void theTermAndTheAccessLogAreRead() throws IOException {
    assertThat(Term.current(store).orElseThrow().level()).isGreaterThanOrEqualTo(5);
    assertThat(AccessLog.since(store, 0)).anyMatch(it -> it.toString().contains("sample"));
  }

  @Test
  void everyCaptureReplaysFromItsPacks() throws Exception {
    History history = new Manifest(store, NAME).read();
    assertThat(history.snapshots())
        .anyMatch(it -> it.runs().stream().anyMatch(run -> run.object().isPiece()))
        .anyMatch(it -> it.ledger() != null);

    Auditor.Summary audit = Auditor.audit(store, NAME, _ -> {});
    assertThat(audit.exitCode()).as("%s", audit).isZero();
    assertThat(audit.identical())
        .isEqualTo(history.lastEpoch() * history.version().plan().tasks().size());
  }

  @Test
  void theBundleReplaysAsOneThatIsFetchedToday() throws Exception {
    List<Finder.Match> found = new ArrayList<>();
    Finder.find(store, NAME, new Finder.Query(ROW, null, 1), found::add);
    Path fetched = dir.resolve("fetched.bundle");
    var chain = new Selection.Chain(found.getFirst().id(), null, Selection.Chain.Width.CHEAP);
    BundleFetcher.fetch(store, NAME, chain, fetched, Progress.NONE);

    String stored = printed(Files.write(dir.resolve("stored.bundle"), store.read("chain.bundle")));
    assertThat(stored).contains(ROW);
    assertThat(printed(fetched).lines()).containsSubsequence(stored.lines().toList());
  }

  /** A kept test and an upgrade both compile the script again, and give it the stored state. */
  @Test
  void theScriptAsCompiledTodayGoesOnFromTheStoredState() throws Exception {
    String script = new String(store.read("shop.sql"), UTF_8);
    var subject =
        Trial.Subject.of(
            SqlCompiler.compile(
                    script,
                    dir.resolve("shop.jar"),
                    CodeFiles.planVersionAfter(
                        new Manifest(store, NAME).read().version().submission()))
                .jar());

    Trial trial = Trial.run(store, NAME, subject, EpochRange.fromEpoch(2), null, Progress.NONE);
    assertThat(trial.toString()).startsWith("identical");
    assertThat(trial.changes().events()).isPositive();
  }

  @Test
  void theManifestTellsOfMovesAndOfThePlanVersion() throws IOException {
    History history = new Manifest(store, NAME).read();
    assertThat(history.attempt()).isEqualTo(1);
    assertThat(history.moves() != null && history.moves().tasks() > 0).isEqualTo(isFrom070());
    assertThat(history.version().plan().scriptVersion())
        .isEqualTo(Map.of("0.7.0.zip", 2, "0.8.0.zip", 3).get(sample.getFileName().toString()));
  }

  @Test
  void longCollectionsAndRecordsThatWereSentReplay() throws Exception {
    assumeTrue(isFrom070());
    Auditor.Summary audit = Auditor.audit(store, "till", _ -> {});
    assertThat(audit.exitCode()).as("%s", audit).isZero();
    assertThat(audit.identical()).isEqualTo(2 * new Manifest(store, "till").read().lastEpoch());

    // Till 0 has sold the even items up to 340, of which 34 end in 0.
    assertThat(printed(Files.write(dir.resolve("till.bundle"), store.read("till.bundle"))))
        .contains("{\"item\":340,\"items\":170,\"others\":136,\"before\":338}");
  }

  private boolean isFrom070() throws IOException {
    return Term.current(store).orElseThrow().level() >= 7;
  }

  private static String printed(Path bundle) {
    var printed = new ByteArrayOutputStream();
    Verdict verdict = Replay.run(bundle, null, printed);
    assertThat(verdict.exitCode()).as("%s", verdict).isZero();
    return printed.toString(UTF_8);
  }
}
