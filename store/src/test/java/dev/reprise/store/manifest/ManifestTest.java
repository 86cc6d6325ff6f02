package dev.reprise.store.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.Damaged;
import dev.reprise.store.Extent;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManifestTest {
  private static final Fence FIRST = new Fence(1, 1);
  private static final Fence SECOND = new Fence(2, 1);

  private final Store store = new MemoryStore();
  private final Manifest manifest = new Manifest(store, "p");
  private History history = History.EMPTY;

  @BeforeEach
  void submit() throws IOException {
    var source =
        new Plan.Operator("read", Plan.Kind.SOURCE, 1, "", null, null, List.of(), List.of());
    var jar = new StoredObject("jar", 1, 1);
    var submission =
        new Submission("p", jar, Map.of(), Map.of(), Map.of(), 30_000, List.of("read"));
    append(new Entry.Submitted("request", submission, new Plan(8, List.of(source))), start(1));
  }

  @Test
  void aCrashThatSharesAChangeWithAnEpochCanBeTakenOut() throws IOException {
    append(commit(1, 1));
    append(
        list(1),
        new Entry.Crashed(new Crash(1, 2, 1_000, "read", 0, "bad card", null, null)),
        new Entry.AttemptStarted(2, List.of("node"), "read[0] failed: bad card"));
    append(commit(2, 2));
    manifest.summarise(history);
    manifest.trim(history.change(), history);
    manifest.dropCrashes(history.change(), history);

    for (Store.Listed change : store.list("pipelines/p/manifest/changes/", "")) {
      assertThat(VersionedJson.open("change", store.read(change.name()), Change.class).toString())
          .doesNotContain("bad card");
    }
    assertThat(manifest.capture(epoch(1))).isEqualTo(list(1));
    assertThat(manifest.read()).isEqualTo(history);
  }

  @Test
  void aStrayChangeWithAHugeNumberIsDamage() throws IOException {
    store.put("pipelines/p/manifest/changes/9999999999");
    assertThatThrownBy(manifest::read).isInstanceOf(Damaged.class).hasMessageContaining("has lost");
  }

  @Test
  void aStampIsTheHistorysOwnOnlyIfThatCommittedAndDeliveredIt() throws IOException {
    append(new Entry.AttemptStarted(2, List.of("node"), "test", null, "drawn"));
    Deliveries onlyTheFirst = history.deliveries().after(1, "out", "url", true, 1);
    for (long epoch = 1; epoch <= 4; epoch++) {
      append(
          commit(2, epoch),
          new Entry.Gap(epoch, Map.of()),
          new Entry.Published(epoch, onlyTheFirst));
    }
    append(new Entry.Expired(1, 2, 0), new Entry.Collected(List.of(1L, 2L)));
    assertThat(history.epoch(2)).isEmpty();

    assertThat(new Stamp("f", "p", "out", "", 1, "drawn", 1_000).isOf(history)).isTrue();
    assertThat(new Stamp("f", "p", "out", "", 2, "drawn", 1_000).isOf(history)).isFalse();
    assertThat(new Stamp("f", "p", "out", "", 4, "drawn", 1_000).isOf(history)).isTrue();
    assertThat(new Stamp("f", "p", "out", "", 4, "other", 1_000).isOf(history)).isFalse();
    assertThat(new Stamp("f", "p", "out", "unknown", 1, "drawn", 1_000).isOf(history)).isFalse();
  }

  @Test
  void anEpochsPlaceIsTheOneAtWhichItWasPublished() throws IOException {
    for (String url : List.of("first", "first", "second")) {
      long epoch = history.lastEpoch() + 1;
      Deliveries given = history.deliveries().after(epoch, "out", url, true, 1);
      append(commit(1, epoch), new Entry.Published(epoch, given));
    }
    History read = manifest.read();
    assertThat(read.epochs())
        .map(it -> read.placeOf(it, "out"))
        .containsExactly("first", "first", "second");
  }

  @Test
  void aReaderGetsWhatTheWriterHas() throws IOException {
    append(commit(1, 1));
    History known = manifest.read();
    append(list(1), commit(1, 2));
    append(new Entry.Gap(2, Map.of("read", "why")), new Entry.Published(2));

    assertThat(manifest.read()).isEqualTo(manifest.refresh(known)).isEqualTo(history);
    assertThat(history.epochs())
        .map(Epoch::status)
        .containsExactly(Epoch.Status.LISTED, Epoch.Status.GAP);
    assertThat(manifest.capture(epoch(1))).isEqualTo(list(1));
    assertThat(manifest.startingSnapshots(history, epoch(2))).isEqualTo(commit(1, 1).snapshots());
    assertThatThrownBy(() -> manifest.capture(epoch(2))).isInstanceOf(NoSuchFileException.class);
    assertThat(Manifest.pipelines(store)).containsExactly("p");
    assertThat(new Manifest(store, "other").read().state()).isEqualTo(History.State.ABSENT);
  }

  @Test
  void aWriterAddsNothingToAStoreThatHasBeenPutBack() throws IOException {
    History backedUp = history;
    append(commit(1, 1));
    append(commit(1, 2));
    for (Store.Listed later :
        store.list("pipelines/p/manifest/changes/", "pipelines/p/manifest/changes/0000000001")) {
      store.delete(later.name());
    }

    assertThat(manifest.append(history, FIRST, 0, List.of(commit(1, 3))))
        .isEqualTo(new Manifest.Appended(backedUp, false));
    assertThat(manifest.refresh(history)).isEqualTo(backedUp);
    assertThatThrownBy(() -> manifest.summarise(history)).hasMessageContaining("restored");
    assertThat(store.list("", "")).hasSize(1);
  }

  @Test
  void aFolderThatWasRenamedIsNoPipeline() throws IOException {
    String first = "/manifest/changes/0000000001";
    store.create("pipelines/p-old" + first, store.read("pipelines/p" + first));
    assertThatThrownBy(new Manifest(store, "p-old")::read)
        .isInstanceOf(Damaged.class)
        .hasMessageContaining("holds the manifest of p.");
  }

  @Test
  void aLaterLeaderFencesAnEarlierOne() throws IOException {
    assertThat(manifest.append(history, SECOND, 0, List.of(start(2))).written()).isTrue();

    Manifest.Appended stale = manifest.append(history, FIRST, 0, List.of(commit(1, 1)));

    assertThat(stale.written()).isFalse();
    assertThat(stale.history().fence()).isEqualTo(SECOND);
    assertThatIllegalStateException()
        .isThrownBy(() -> manifest.append(stale.history(), FIRST, 0, List.of(start(3))));
  }

  @Test
  void aRetryThatMeetsItsOwnFirstTryHasWritten() throws IOException {
    manifest.append(history, FIRST, 5, List.of(commit(1, 1)));
    assertThat(manifest.append(history, FIRST, 5, List.of(commit(1, 1))).written()).isTrue();
  }

  @Test
  void aTrimmedNumberCanBeCreatedAgainButCountsForNothing() throws IOException {
    History stalled = history;
    takeOverAndTrim();

    Manifest.Appended forged = manifest.append(stalled, FIRST, 0, List.of(commit(1, 1)));

    assertThat(store.list("pipelines/p/manifest/changes/", "")).isEmpty();
    assertThat(forged.written()).isFalse();
    forgeAndDie(stalled);
    assertThat(forged.history()).isEqualTo(manifest.refresh(stalled)).isEqualTo(history);
  }

  /**
   * Has the first leader write one more change, as one does whose answer is lost. Then a second
   * takes over, and trims all that it may.
   */
  private void takeOverAndTrim() throws IOException {
    takeOver();
    manifest.trim(history.change(), history);
  }

  private void takeOver() throws IOException {
    append(new Entry.Cancelled());
    history = manifest.append(history, SECOND, 0, List.of()).history();
    manifest.summarise(history);
  }

  @Test
  void aLeaderListsNothingAfterItsFirstChange() throws IOException {
    List<String> calls = new ArrayList<>();
    Store noting =
        intercepted((method, _) -> {
          calls.add(method.getName());
          return null;
        });
    var writer = new ManifestWriter(new Manifest(noting, "p"), FIRST);
    history = writer.append(history, 0, List.of(commit(1, 1))).history();
    calls.clear();

    assertThat(writer.append(history, 300, List.of(commit(1, 2))).written()).isTrue();

    assertThat(calls).containsExactly("create", "read");
  }

  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "5000,false", "5000,true"})
  void suchALeaderCommitsNothingOnceItsSuccessorHasTrimmed(long later, boolean ended)
      throws IOException {
    var writer = new ManifestWriter(manifest, FIRST);
    History stalled = writer.append(history, 0, List.of()).history();
    history =
        manifest
            .append(stalled, SECOND, 0, List.of(ended ? new Entry.Cancelled() : start(2)))
            .history();
    manifest.summarise(history);
    manifest.trim(history.change(), history);
    // A third leader that was stalled has made the first one's last number again.
    store.put(
        "pipelines/p/manifest/changes/" + Layout.number(stalled.change()),
        ByteBuffer.wrap(VersionedJson.seal("another")));

    assertThat(writer.append(stalled, later, List.of(commit(1, 1))))
        .isEqualTo(new Manifest.Appended(history, false));
  }

  @Test
  void suchALeaderTakesItsChangeBackFromAStoreThatHasBeenPutBack() throws IOException {
    var writer = new ManifestWriter(manifest, FIRST);
    History lost = writer.append(history, 0, List.of(commit(1, 1))).history();
    store.delete("pipelines/p/manifest/changes/" + Layout.number(lost.change()));

    assertThat(writer.append(lost, 0, List.of(commit(1, 2))))
        .isEqualTo(new Manifest.Appended(history, false));
    assertThat(store.list("", "")).hasSize(1);
  }

  /** Re-creates the change after {@code stalled}, and leaves it there. */
  private void forgeAndDie(History stalled) throws IOException {
    Store undeleting = intercepted((method, _) -> method.getName().equals("delete") ? true : null);
    new Manifest(undeleting, "p").append(stalled, FIRST, 0, List.of(commit(1, 1)));
    assertThat(store.list("pipelines/p/manifest/changes/", "")).hasSize(1);
  }

  @Test
  void aListingThatMissesEveryBoundaryLetsNoTrimmedNumberCount() throws IOException {
    History stalled = history;
    takeOverAndTrim();
    var misses = new AtomicInteger(1);
    var racing = new Manifest(missingMarks(misses), "p");

    assertThat(racing.append(stalled, FIRST, 0, List.of(commit(1, 1))).written()).isFalse();
    forgeAndDie(stalled);
    misses.set(2);
    assertThat(racing.refresh(stalled)).isEqualTo(history);
  }

  @Test
  void aTrimThatStopsHalfWayFreesNoNumberWhileTheFirstChangeIsThere() throws IOException {
    History stalled = history;
    takeOver();
    Store failing =
        intercepted((method, arguments) -> {
          if (method.getName().equals("delete") && arguments[0].toString().endsWith("0001")) {
            throw new IllegalStateException("the store is away");
          }
          return null;
        });
    assertThatThrownBy(() -> new Manifest(failing, "p").trim(history.change(), history))
        .hasMessageContaining("the store is away");

    var racing = new Manifest(missingMarks(new AtomicInteger(1)), "p");
    assertThat(racing.append(stalled, FIRST, 0, List.of(commit(1, 1))).written()).isFalse();
  }

  @Test
  void theFirstChangeCommitsNoEpochSoThatEveryTrimDeletesIt() {
    Version version = history.version();
    var submitted = new Entry.Submitted("fork", version.submission(), version.plan());
    assertThatIllegalStateException()
        .isThrownBy(() ->
            new Manifest(store, "fork")
                .append(History.EMPTY, FIRST, 0, List.of(submitted, start(1), commit(1, 1))));
  }

  /** Its next listings of marks are empty, as on MinIO while one boundary replaces another. */
  private Store missingMarks(AtomicInteger misses) {
    return intercepted((method, arguments) ->
        method.getName().equals("list")
                && arguments[0].toString().endsWith("/marks/")
                && misses.getAndDecrement() > 0
            ? List.of()
            : null);
  }

  @Test
  void entriesThatBreakTheProtocolAreNotWritten() throws IOException {
    append(commit(1, 1), start(2));
    var foreign = new Entry.CaptureListed(2, 1, List.of("read"), Map.of(), List.of(), List.of());
    for (Entry entry :
        List.of(
            commit(1, 2),
            commit(2, 3),
            foreign,
            list(2),
            start(2),
            new Entry.Published(2),
            new Entry.Finished())) {
      assertThatIllegalStateException().isThrownBy(() -> append(entry));
    }
    assertThat(manifest.read()).isEqualTo(history);
  }

  @Test
  void oneEpochOutOfThreeDaysTakesAFewReads() throws IOException {
    for (int epoch = 1; epoch <= 8_640; epoch++) {
      append(commit(1, epoch), list(epoch));
      if (epoch == 8_600) {
        manifest.summarise(history);
      }
    }
    var reads = new AtomicInteger();
    var counted = new Manifest(counting(reads), "p");

    History read = counted.read();
    Epoch wanted = read.epoch(4_321).orElseThrow();

    assertThat(counted.capture(wanted)).isEqualTo(list(4_321));
    assertThat(counted.snapshots(wanted)).isEqualTo(commit(1, 4_321).snapshots());
    assertThat(reads).hasValue(1 + 40 + 2);
  }

  @Test
  void anyDamageIsRefused() throws IOException {
    String name = "pipelines/p/manifest/changes/0000000001";
    byte[] whole = store.read(name);
    for (int i = 0; i < whole.length; i++) {
      byte[] flipped = whole.clone();
      flipped[i] ^= (byte) (1 << (i % 8));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, i))) {
        store.put(name, ByteBuffer.wrap(damaged));
        assertThatThrownBy(manifest::read).isInstanceOf(Damaged.class);
      }
    }
  }

  @Test
  void aLostChangeOrSummaryIsDamage() throws IOException {
    manifest.summarise(history);
    manifest.trim(1, history);
    append(commit(1, 1));
    append(list(1));
    store.delete("pipelines/p/manifest/changes/0000000002");
    assertThatThrownBy(manifest::read)
        .isInstanceOf(Damaged.class)
        .hasMessageContaining("0000000002");
    store.delete("pipelines/p/manifest/marks/summary-0000000001");
    assertThatThrownBy(manifest::read).isInstanceOf(Damaged.class);
  }

  @Test
  void aCommitHoldsOnlyItsNewRunsAndIsWholeAfterTheOnesBeforeItHaveGone() throws IOException {
    var random = new SplittableRandom(1);
    List<Run> runs = new ArrayList<>();
    List<List<TaskSnapshot>> committed = new ArrayList<>();
    for (int epoch = 1; epoch <= 64; epoch++) {
      if (epoch > 1) {
        runs.remove(random.nextInt(runs.size()));
      }
      while (runs.size() < 500 + epoch) {
        var object = new StoredObject("run-" + random.nextLong(), 1, 1);
        runs.addFirst(new Run(object, 0, 7, 0, -1, epoch + random.nextLong(40), 0));
      }
      long wakesFrom = epoch;
      committed.add(
          List.of(
              commit(1, epoch)
                  .snapshots()
                  .getFirst()
                  .withRuns(runs.stream().map(it -> it.wakingFrom(wakesFrom)).toList())));
      append(
          new Entry.EpochCommitted(1, epoch, 0, committed.getLast()),
          list(epoch),
          new Entry.Published(epoch));
      assertThat(history.snapshots()).isEqualTo(committed.getLast());
    }
    assertThat(store.list("pipelines/p/manifest/changes/", ""))
        .filteredOn(it -> it.length() > 2_000)
        .hasSize(2);
    assertThat(manifest.read()).isEqualTo(history);

    append(
        new Entry.Expired(1, 50, 0),
        new Entry.Collected(LongStream.rangeClosed(1, 50).boxed().toList()));
    manifest.summarise(history);
    manifest.trim(history.change(), history);
    for (int epoch = 51; epoch <= 64; epoch++) {
      assertThat(manifest.snapshots(epoch(epoch))).isEqualTo(committed.get(epoch - 1));
    }
  }

  @Test
  void snapshotsStayReadableAndCopiableWhereverATrimFalls() throws IOException {
    var random = new SplittableRandom(1);
    List<Run> runs = new ArrayList<>();
    for (int epoch = 1; epoch <= 40; epoch++) {
      while (runs.size() < 300 + epoch) {
        runs.addFirst(new Run(new StoredObject("run-" + runs.size(), 1, 1), 0, 7));
      }
      var snapshots = List.of(commit(1, epoch).snapshots().getFirst().withRuns(List.copyOf(runs)));
      for (Entry entry :
          List.of(
              new Entry.EpochCommitted(1, epoch, 0, snapshots),
              list(epoch),
              new Entry.Published(epoch))) {
        append(entry);
        if (random.nextInt(3) == 0) {
          manifest.summarise(history);
          manifest.trim(history.change(), history);
        }
      }
      var copy = new Manifest(new MemoryStore(), "p");
      copy.copy(manifest, history);

      assertThat(manifest.snapshots(epoch(epoch)))
          .isEqualTo(copy.snapshots(epoch(epoch)))
          .isEqualTo(snapshots);
    }

    store.delete("pipelines/p/manifest/changes/" + Layout.number(epoch(39).commitChange()));
    assertThatThrownBy(() -> manifest.snapshots(epoch(40))).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void aChangeThatTouchesNoEpochCopiesNone() throws IOException {
    append(commit(1, 1), list(1));
    List<Epoch> before = history.epochs();
    append(new Entry.Published(1));
    assertThat(history.epochs()).isSameAs(before);
  }

  private Store counting(AtomicInteger reads) {
    return intercepted((method, _) -> {
      reads.addAndGet(method.getName().equals("read") ? 1 : 0);
      return null;
    });
  }

  /** A call goes on to the store if {@code answer} gives null. */
  private Store intercepted(BiFunction<Method, Object[], Object> answer) {
    return (Store)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) -> {
              Object given = answer.apply(method, arguments);
              try {
                return given != null ? given : method.invoke(store, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private void append(Entry... entries) throws IOException {
    Manifest.Appended appended = manifest.append(history, FIRST, 1_000, List.of(entries));
    assertThat(appended.written()).isTrue();
    history = appended.history();
  }

  private Epoch epoch(long number) {
    return history.epoch(number).orElseThrow();
  }

  private static Entry start(long attempt) {
    return new Entry.AttemptStarted(attempt, List.of("node"), "test");
  }

  private static Entry.EpochCommitted commit(long attempt, long epoch) {
    var snapshot = new TaskSnapshot("read", 0, epoch, List.of(), List.of(), List.of(), 1, 0, false);
    return new Entry.EpochCommitted(attempt, epoch, 0, List.of(snapshot));
  }

  private static Entry list(long epoch) {
    var log = new TaskLog("read", 0, new Extent("log-" + epoch, 0, 1, 1), 1);
    var object = new StoredObject("log-" + epoch, 1, 1);
    return new Entry.CaptureListed(
        1, epoch, List.of("read"), Map.of(), List.of(log), List.of(object));
  }
}
