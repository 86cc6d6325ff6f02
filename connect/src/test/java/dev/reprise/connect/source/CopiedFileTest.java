package dev.reprise.connect.source;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files and objects whose bytes come to have a second name. */
class CopiedFileTest {
  @TempDir Path in;

  private final TestBucket bucket = new TestBucket();
  private Followers run;

  @BeforeEach
  void follow() {
    run = new Followers(in + "?follow=true");
  }

  @AfterEach
  void close() throws IOException {
    run.close();
  }

  @ParameterizedTest
  @CsvSource({"ask, 1, false", "ask, 2, true", "rotated, 3, false"})
  void aCopyAsksFromItsFirstRecordOn(String repeats, int tasks, boolean isNew) throws IOException {
    run.url += "&repeats=" + repeats;
    Files.writeString(in.resolve("b"), "1\n2\n");
    run.start(tasks).readAll().commit();
    Path copy = Files.createFile(in.resolve("a"));
    for (String piece : List.of("", "1", "\n", "2\n", "3\n")) {
      Files.writeString(copy, piece, APPEND);
      assertThat(run.readAll().commit().start(tasks).readAll().commit().committed).hasSize(2);
    }
    assertThat(run.questions()).containsOnlyKeys("a");
    assertThat(String.join("", run.answer("a", isNew).readAll().commit().committed))
        .isEqualTo(isNew ? "12123" : "123");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRepeatCoversWhatWasCopiedAfterTheOriginalWasLastListed(int tasks) throws IOException {
    Path original = Files.writeString(in.resolve("a"), "1\n2\n3\n");
    run.start(tasks).readAll().commit();
    Path copy = Files.writeString(in.resolve("b"), "1\n");
    for (int epoch = 0; epoch < 5; epoch++) {
      run.readAll().commit();
    }
    Files.writeString(copy, "2\n3\n4\n", APPEND);
    FileClock.deleteOnceOlder(original);
    run.readAll().commit().answer("b", false);
    assertThat(run.readAll().commit().committed).containsExactly("1", "2", "3", "4");
  }

  /** The copy goes on to its end, or with lines of its own, or after its original has gone. */
  @ParameterizedTest
  @CsvSource({"2 3, false, 123", "9, false, 1239", "2 3, true, 12323"})
  void aPausedCopyThatWasCalledARepeatAsksAgainIfItGoesOn(String rest, boolean moved, String all)
      throws IOException {
    Path original = Files.writeString(in.resolve("a"), "1\n2\n3\n");
    run.start(2).readAll().commit();
    Path copy = Files.writeString(in.resolve("b"), "1\n");
    run.readAll().commit().answer("b", false).readAll().commit();
    if (moved) {
      FileClock.deleteOnceOlder(original);
    }
    assertThat(run.readAll().commit().start(1).readAll().commit().questions()).isEmpty();

    Files.writeString(copy, rest.replace(' ', '\n') + "\n", APPEND);
    assertThat(run.readAll().commit().start(2).readAll().commit().committed).hasSize(3);
    assertThat(run.problem()).contains(moved || rest.equals("9") ? "first 2 bytes" : "copy of a");
    assertThat(String.join("", run.answer("b", false).readAll().commit().committed)).isEqualTo(all);
  }

  @Test
  void aFileThatOnlyStartsLikeAnotherIsReadOnceItDiffers() throws IOException {
    Files.writeString(in.resolve("a"), "1\n2\n");
    run.start(2).readAll().commit();
    Path other = Files.writeString(in.resolve("b"), "1\n");
    assertThat(run.readAll().commit().questions()).containsOnlyKeys("b");
    Files.writeString(other, "3\n", APPEND);
    assertThat(run.readAll().commit().committed).containsExactly("1", "2", "1", "3");
  }

  @Test
  void aHeaderAloneIsNoOriginal() throws IOException {
    run.encoding = new Encoding.Csv(',', "n");
    Files.writeString(in.resolve("a"), "n\n");
    run.start(2).readAll().commit();
    Files.writeString(in.resolve("b"), "n\n1\n");
    assertThat(run.readAll().commit().committed).contains("1");
  }

  @Test
  void anOriginalThatIsYetToBeReadDoesNotAskAfterARestart() throws IOException {
    Files.writeString(in.resolve("b"), "1\n");
    run.start(1).commit();
    Files.writeString(in.resolve("a"), "1\n");
    assertThat(run.commit().start(2).readAll().commit().questions()).containsOnlyKeys("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"repeats=new", "copies=new"})
  void aFeedMayDeclareItsCopiesNew(String option) throws IOException {
    run.url += "&" + option;
    Files.copy(Files.writeString(in.resolve("a"), "1\n"), in.resolve("b"));
    assertThat(run.start(2).readAll().commit().committed).containsExactly("1", "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "?ordered=true"})
  void aBoundedFolderHasOneNameOfAHardLink(String options) throws IOException {
    Files.createLink(in.resolve("b"), Files.writeString(in.resolve("a"), "1\n"));
    var connectors = new Connectors("p", Connectors.class.getClassLoader());
    try (var source = connectors.source("in", in + options)) {
      assertThat(source.plan()).singleElement().matches(it -> !it.name().endsWith("b"));
    }
  }

  private void followBucket(String options) throws IOException {
    run.url += options;
    run.objects = bucket::open;
    bucket.times.put("z", 5_000L);
    bucket.put("z", "1\n");
    run.start(2).readAll().commit().commit().commit().commit();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&repeats=rotated"})
  void anEqualObjectAsksThoughItIsDatedEarlier(String options) throws IOException {
    followBucket(options);
    bucket.times.put("a", 1_000L);
    bucket.put("a", "1\n");
    assertThat(run.readAll().commit().questions()).containsOnlyKeys("a");
    assertThat(run.committed).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchThatGoesWhileAnEqualLaterOneStaysIsNamed(boolean encrypts) throws IOException {
    bucket.encrypts = encrypts;
    followBucket("&repeats=new");
    bucket.times.put("a", 6_000L);
    bucket.put("a", "1\n");
    assertThat(run.readAll().commit().problem()).isEmpty();
    bucket.delete("z");
    assertThat(run.commit().problem()).contains("z in", "renamed a");
    assertThat(run.start(3).commit().problem()).contains("z in", "renamed a");
    run.url += "&copies=new";
    assertThat(run.start(1).commit().problem()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"new, 2", "ask, 2", "new, ''"})
  void anObjectThatIsReplacedAfterItWasListedStopsTheInput(String repeats, String second)
      throws IOException {
    run.url += "&repeats=" + repeats;
    run.objects = bucket::open;
    bucket.put("a", "1\n");
    var replaced = new AtomicBoolean();
    bucket.onRequest =
        (method, _) -> {
          if (method.equals("read") && !replaced.getAndSet(true)) {
            bucket.put("a", second + "\n");
          }
        };
    assertThatThrownBy(() -> run.start(1).readAll().commit()).hasMessageContaining("lost=a");
    assertThatThrownBy(() -> run.start(1).readAll().commit()).hasMessageContaining("lost=a");
  }

  /** A view of the bucket in which z is renamed a between the pages of the listing that is due. */
  private Store renamingWhen(AtomicBoolean due, Runnable afterEachListing) {
    Store whole = bucket.open();
    Thread test = Thread.currentThread();
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (proxy, method, arguments) -> {
              if (!method.getName().equals("listVersions")
                  || !test.equals(Thread.currentThread())) {
                return Proxy.getInvocationHandler(whole).invoke(proxy, method, arguments);
              }
              List<Store.Versioned> listed = whole.listVersions();
              if (due.getAndSet(false) && whole.has("z")) {
                bucket.put("a", "1\n");
                bucket.delete("z");
                return listed.stream().filter(it -> !it.name().equals("z")).toList();
              }
              afterEachListing.run();
              return listed;
            });
  }

  @Test
  void aRenameBetweenThePagesOfASecondListingIsSeen() throws IOException {
    var cleaned = new AtomicBoolean();
    var due = new AtomicBoolean();
    run.objects = () -> renamingWhen(due, () -> due.set(cleaned.get()));
    bucket.put("spent", "2\n");
    bucket.put("z", "1\n");
    run.start(1).readAll().commit();
    bucket.delete("spent");
    cleaned.set(true);
    assertThatThrownBy(() -> run.readAll().readAll().commit()).hasMessageContaining("renamed a");
  }

  @Test
  void soIsOneAsABoundedFolderIsPlanned() throws IOException {
    bucket.put("m", "2\n");
    bucket.put("z", "1\n");
    Store store = renamingWhen(new AtomicBoolean(true), () -> {});
    try (var source = new FolderSource(store, false, Set.of(), _ -> true, null, FileChoices.NONE)) {
      assertThat(source.plan()).map(Source.Partition::name).containsExactly("a", "m");
    }
  }
}
