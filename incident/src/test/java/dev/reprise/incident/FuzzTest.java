package dev.reprise.incident;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.LogIndex;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.fixtures.Fuzz;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.incident.keep.Transcript;
import dev.reprise.incident.show.Listing;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Code;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleFile;
import dev.reprise.replay.bundle.BundleFileWriter;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Section;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.state.Cell;
import dev.reprise.store.Checked;
import dev.reprise.store.Extent;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.TaskLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Damages what is stored, and then makes every checksum valid again. Some damage changes nothing
 * that matters, so a replay may be identical, but only with production's own outputs.
 */
@Tag("slow")
class FuzzTest {
  private static final String SAMPLE = "0.1.0/small.zip";
  private static final Selection TASK = new Selection.Task("ledger", 2, 2, 0);
  private static final Selection KEY = new Selection.Key("branches", 2, 2, "busy");

  @TempDir Path dir;

  private interface Work {
    void run() throws CannotVerify;
  }

  private interface Reading {
    Transcript read() throws CannotVerify;
  }

  @Test
  void bundles() throws Exception {
    Store store = Sample.open(SAMPLE);
    for (String name : new TreeSet<>(Sample.BUNDLES.keySet())) {
      Path sound = Sample.bundle(store, name, dir);
      Transcript truth = replay(sound);
      Fuzz.run(
          40,
          fuzz -> {
            Path damaged = damageAFrame(sound, fuzz);
            refusedOrTrue(() -> replay(damaged), truth);
          });
    }
  }

  @ParameterizedTest
  @MethodSource("dev.reprise.incident.SamplesTest#features")
  void bundlesOfEachKindOfOperatorAndInput(String sample) throws Exception {
    for (Path sound : Sample.bundles(Sample.open(sample), dir)) {
      try (Bundle bundle = Bundle.open(sound);
          var scratch = new Scratch();
          var code = Code.of(bundle, scratch)) {
        Transcript truth = Transcript.of(sound, code);
        Fuzz.run(
            6,
            new int[] {24, 52, 54, 139, 234, 818, 940},
            fuzz -> {
              Path damaged =
                  bundle.contents().chain() != null && fuzz.oneOf(List.of(true, true, false))
                      ? damageAPart(bundle, scratch, fuzz)
                      : damageAFrame(sound, fuzz);
              refusedOrTrue(() -> Transcript.of(damaged, code), truth);
              refusedOrDone(() -> Listing.show(damaged, null, _ -> {}));
            });
      }
    }
  }

  @ParameterizedTest
  @MethodSource("dev.reprise.incident.SamplesTest#features")
  void logsAndManifestsOfEachKindOfOperatorAndInput(String sample) throws Exception {
    Store sound = Sample.open(sample);
    Auditor.Summary truth = Auditor.audit(sound, Recording.NAME, _ -> {});
    Selection chain = SamplesTest.selectionOf(Sample.bundle(sound, "chain", dir));
    Path file = dir.resolve("fetched.bundle");
    Fuzz.run(
        4,
        new int[] {225},
        fuzz -> {
          Store store = Sample.open(sample);
          fuzz.<Damage>oneOf(List.of(FuzzTest::damageALog, FuzzTest::damageAManifest))
              .apply(store, fuzz);
          refusedOrWhole(store, truth);
          refusedOrDone(
              () -> BundleFetcher.fetch(store, Recording.NAME, chain, file, Progress.NONE));
        });
  }

  @Test
  void logsAndTheirIndexes() throws Exception {
    damageTheStore(List.of(TASK, KEY), FuzzTest::damageALog);
  }

  private static void damageALog(Store store, Fuzz fuzz) throws IOException {
    var manifest = new Manifest(store, Recording.NAME);
    TaskLog log = fuzz.oneOf(manifest.capture(manifest.read().epoch(2).orElseThrow()).logs());
    byte[] index = Checked.read(store, log.index());
    if (fuzz.oneOf(List.of(true, false))) {
      index = fuzz.damage(index);
    } else {
      byte[] entries = fuzz.damage(new StoredLog(store, log).readAllBytes());
      var block =
          new LogIndex.Block(put(store, "log", entries), LogIndex.Kind.PLAIN, entries.length);
      index = new LogIndex(List.of(block), LogIndex.decode(index).marks()).encode();
    }
    repoint(store, log.index(), put(store, "index", index));
  }

  private static void damageAManifest(Store store, Fuzz fuzz) throws IOException {
    reseal(store, fuzz.oneOf(manifestObjects(store)), fuzz::damageJson);
  }

  @Test
  void manifests() throws Exception {
    damageTheStore(List.of(TASK, KEY, new Selection.Crash()), FuzzTest::damageAManifest);
  }

  @Test
  void crashes() throws Exception {
    damageTheStore(
        List.of(new Selection.Crash()),
        (store, fuzz) -> {
          StoredObject sound =
              new Manifest(store, Recording.NAME).read().crashes().getLast().evidence();
          Extent other = put(store, "crash", fuzz.damageJson(Checked.read(store, sound)));
          repoint(store, sound, new StoredObject(other.object(), other.length(), other.crc32c()));
        });
  }

  @Test
  void aBundleCannotChooseWhereKeepWrites() throws Exception {
    Path sound = Sample.bundle(Sample.open(SAMPLE), "key", dir);
    Path forged = dir.resolve("forged.bundle");
    try (Bundle from = Bundle.open(sound);
        Tape tape = from.tape();
        var to = new BundleWriter(forged)) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        to.add(frame);
      }
      List<Cell> cells = new ArrayList<>();
      from.forEachCell(cells::add);
      to.add(cells.getFirst());
      String json =
          new String(Json.bytes(from.contents()), ISO_8859_1)
              .replaceAll("branches|bank", "x/../../../../../../x");
      to.commit(Json.parse(json.getBytes(ISO_8859_1), Contents.class), from.code());
    }
    Path project = Files.createDirectory(dir.resolve("project"));
    Keeper.Kept kept = Keeper.keep(forged, Recording.jar(dir, Bank.Fixed.class), project, null);
    assertThat(kept.files())
        .hasSize(3)
        .allMatch(file -> Path.of(file).normalize().startsWith(project.resolve("src/test")));
  }

  @Test
  void anAuditOfTheLastEpochsLeavesOutTheOthers() throws Exception {
    Auditor.Summary whole = Auditor.audit(Sample.open(SAMPLE), Recording.NAME, _ -> {});
    Auditor.Summary last = Auditor.audit(Sample.open(SAMPLE), Recording.NAME, 1, _ -> {});

    assertThat(last.verdict()).isEqualTo(whole.verdict());
    assertThat(last.epochs()).isLessThan(whole.epochs());
    assertThat(last.events()).isPositive().isLessThan(whole.events());
    assertThat(Auditor.audit(Sample.open(SAMPLE), Recording.NAME, whole.epochs(), _ -> {}))
        .isEqualTo(whole);
  }

  private interface Damage {
    void apply(Store store, Fuzz fuzz) throws IOException;
  }

  private void damageTheStore(List<Selection> selections, Damage damage) throws Exception {
    List<Transcript> truths = new ArrayList<>();
    for (Selection selection : selections) {
      truths.add(fetchAndReplay(Sample.open(SAMPLE), selection));
    }
    Auditor.Summary audit = Auditor.audit(Sample.open(SAMPLE), Recording.NAME, _ -> {});
    Fuzz.run(
        20,
        fuzz -> {
          Store store = Sample.open(SAMPLE);
          damage.apply(store, fuzz);
          for (int i = 0; i < selections.size(); i++) {
            Selection selection = selections.get(i);
            refusedOrTrue(() -> fetchAndReplay(store, selection), truths.get(i));
          }
          refusedOrWhole(store, audit);
        });
  }

  private static void refusedOrWhole(Store store, Auditor.Summary truth) {
    try {
      Auditor.Summary audit = Auditor.audit(store, Recording.NAME, _ -> {});
      // A manifest that lists less is no damage, and the summary counts the epochs.
      if (audit.exitCode() == 0 && audit.identical() == truth.identical()) {
        assertThat(audit.events()).isEqualTo(truth.events());
      }
    } catch (CannotVerify | IllegalArgumentException refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
    }
  }

  private static void refusedOrTrue(Reading reading, Transcript truth) {
    refusedOrDone(() -> {
      Transcript seen = reading.read();
      if (seen.verdict().verdict() == Verdict.Outcome.IDENTICAL) {
        assertThat(seen.verdict().events()).isEqualTo(truth.verdict().events());
        assertThat(seen.outputs().stream().map(Transcript.Output::json))
            .isEqualTo(truth.outputs().stream().map(Transcript.Output::json).toList());
      }
    });
  }

  private static void refusedOrDone(Work work) {
    try {
      work.run();
    } catch (CannotVerify | IllegalArgumentException refusal) {
      assertThat(refusal.getMessage())
          .as(() -> Throwables.getStackTrace(refusal))
          .isNotBlank()
          .doesNotContain("read: java.", "Self-suppression");
    }
  }

  private static Transcript replay(Path bundle) throws CannotVerify {
    return Transcript.of(bundle, Bank::new);
  }

  private Transcript fetchAndReplay(Store store, Selection selection) throws CannotVerify {
    Path file = dir.resolve("fetched.bundle");
    BundleFetcher.fetch(store, Recording.NAME, selection, file, Progress.NONE);
    return replay(file);
  }

  /** A chain's parts have checksums of their own. */
  private Path damageAPart(Bundle chain, Scratch scratch, Fuzz fuzz) throws IOException {
    List<Path> parts = chain.unpack(() -> scratch.file(".bundle"));
    Path target = fuzz.oneOf(parts);
    Path damaged = dir.resolve("damaged-chain.bundle");
    try (var to = new BundleWriter(damaged)) {
      for (Path part : parts) {
        to.add(part.equals(target) ? damageAFrame(part, fuzz) : part);
      }
      to.commit(chain.contents(), null);
    }
    return damaged;
  }

  private Path damageAFrame(Path sound, Fuzz fuzz) throws IOException {
    Section target =
        fuzz.oneOf(
            List.of(Section.CONTENTS, Section.STATE, Section.STEPS, Section.STEPS, Section.STEPS));
    Path damaged = dir.resolve("damaged.bundle");
    try (var from = BundleFile.open(sound);
        var to = new BundleFileWriter(damaged)) {
      for (Section section : List.of(Section.CONTENTS, Section.STATE, Section.STEPS)) {
        try (var in = from.read(section);
            var out = to.write(section)) {
          List<byte[]> frames = new ArrayList<>();
          for (byte[] frame; (frame = in.next()) != null; ) {
            frames.add(frame);
          }
          if (section == target && !frames.isEmpty()) {
            // The first frame of the steps has the plan.
            byte[] frame =
                fuzz.oneOf(List.of(frames.getFirst(), fuzz.oneOf(frames), fuzz.oneOf(frames)));
            boolean json = frame[frame.length - 1] == '}' && (frame[0] == '{' || frame[1] == '{');
            frames.set(frames.indexOf(frame), json ? fuzz.damageJson(frame) : fuzz.damage(frame));
          }
          for (byte[] frame : frames) {
            out.add(frame, frame.length);
          }
        }
      }
      to.commit();
    }
    return damaged;
  }

  private static Extent put(Store store, String name, byte[] bytes) throws IOException {
    store.put(name, ByteBuffer.wrap(bytes));
    return new Extent(name, 0, bytes.length, Checked.crc32c(bytes));
  }

  private static List<Store.Listed> manifestObjects(Store store) throws IOException {
    return store.list(Layout.pipeline(Recording.NAME) + "manifest/", "").stream()
        .filter(object -> object.length() > 0)
        .toList();
  }

  /** Makes the manifest refer to other bytes. */
  private static void repoint(Store store, Object from, Object to) throws IOException {
    String was = new String(Json.bytes(from), ISO_8859_1);
    String is = new String(Json.bytes(to), ISO_8859_1);
    for (Store.Listed object : manifestObjects(store)) {
      reseal(
          store,
          object,
          json -> new String(json, ISO_8859_1).replace(was, is).getBytes(ISO_8859_1));
    }
  }

  private static void reseal(Store store, Store.Listed object, UnaryOperator<byte[]> change)
      throws IOException {
    String sealed = new String(store.read(object.name()), ISO_8859_1);
    byte[] json = change.apply(sealed.substring(sealed.indexOf('\n') + 1).getBytes(ISO_8859_1));
    String version = sealed.substring(0, sealed.lastIndexOf(' ', sealed.indexOf('\n')));
    String header = "%s %08x\n".formatted(version, Checked.crc32c(json));
    store.put(object.name(), ISO_8859_1.encode(header), ByteBuffer.wrap(json));
  }
}
