package dev.reprise.cli;

import static dev.reprise.fixtures.Await.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.backups.Numbering;
import dev.reprise.fixtures.Await;
import dev.reprise.fixtures.Browsers;
import dev.reprise.fixtures.Minio;
import dev.reprise.fixtures.NeedsMinio;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.fixtures.Throttle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.JavascriptExecutor;
import org.openqa.selenium.WebDriver;

/**
 * What a browser shows while nodes and the store fail. Each fault lasts until its page has come.
 */
class ConsoleFaultsIT {
  private static final String OVERVIEW = "";
  private static final String PIPELINE = "pipeline?name=p";
  private static final String SEARCH = "find?name=p&match=7";
  private static final String HISTORY = "key?name=p&key=7";

  private static WebDriver browser;

  @TempDir Path dir;
  private final List<Process> processes = new ArrayList<>();
  private Shell shell;
  private String site;

  @BeforeAll
  static void startBrowser(@TempDir Path downloads) throws Exception {
    browser = Browsers.start(downloads);
  }

  @AfterAll
  static void quitBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @BeforeEach
  void makeInput() throws Exception {
    shell = new Shell(dir);
    Files.writeString(Files.createDirectory(dir.resolve("in")).resolve("a.jsonl"), "7\n");
  }

  @AfterEach
  void endProcesses() {
    processes.forEach(it -> it.destroyForcibly().onExit().join());
  }

  @Test
  void aFrozenNodeIsNotCountedAndIsNamedAsTheReasonForTheRestart() throws Exception {
    Process first = startNode("first");
    submitAndSignIn();
    open(PIPELINE, "p running");

    new Shell(dir, Path.of("sh")).ok("-c", "kill -STOP " + first.pid());
    // Had it joined earlier, the pipeline might have moved there by plan.
    startNode("second");

    open(PIPELINE, "p running", "after the loss of " + address("first"));
    open(OVERVIEW, "1 pipeline on 1 node");
  }

  @Test
  @NeedsMinio
  void anEpochWhoseLogsWentWithTheirNodeIsAGapAndHasNoBundle() throws Exception {
    try (Minio minio = Minio.start(dir.resolve("minio"));
        var link = new Throttle(minio.port())) {
      var environment = new HashMap<>(Minio.environment());
      environment.put("REPRISE_STORE", Minio.url("store", link.port()));
      shell = shell.with(environment);
      link.refuse(Pattern.compile("PUT \\S*/LOG-"));
      Process first = startNode("first");
      submitAndSignIn();
      open(PIPELINE, "1 input record");
      assertThat(browser.getPageSource()).contains(": pending, ");

      first.destroyForcibly().waitFor();
      startNode("second");
      link.refuseNothing();
      // A leader waits less for a node's logs once the pipeline has stopped.
      eventually("a stop", () -> shell.run("stop", "p").code() == 0);

      open(PIPELINE, "no capture of count, in", "a node was lost with its logs");
      assertThat(browser.getPageSource()).contains(": gap, ");
      assertThat(open(SEARCH, "1 match", "count 7 gap")).doesNotContain("Bundle");
    }
  }

  @Test
  void aStoreThatIsAwayIsNamedOnEveryPageAndIsNotTakenForAnEmptyOne() throws Exception {
    startNode("first");
    submitAndSignIn();
    open(SEARCH, "1 match");

    Path away = Files.move(dir.resolve("cluster/store"), dir.resolve("away"));
    open(OVERVIEW, "1 pipeline on", "p troubled");
    for (String page : List.of(PIPELINE, SEARCH, HISTORY)) {
      assertThat(open(page)).doesNotContain("no pipeline is called", "0 matches", "No event");
      open(page, "will be asked again", "is not the directory that was in use");
    }

    Files.move(away, dir.resolve("cluster/store"));
    open(PIPELINE, "p running");
    open(SEARCH, "1 match");
  }

  /** The browser of these tests never gets a page's successor, as when that request hangs. */
  @Test
  void aPageThatIsNotReplacedSaysSinceWhenAndLosesItsColour() throws Exception {
    startNode("first");
    submitAndSignIn();
    open(PIPELINE, "p running");

    var page = (JavascriptExecutor) browser;
    String shownAt =
        """
        return document.getAnimations().map(it => {
          it.currentTime = arguments[0];
          return getComputedStyle(it.effect.target);
        }).map(it => it.visibility + ' ' + it.filter).sort().join();
        """;
    assertThat(page.executeScript(shownAt, 6_000)).isEqualTo("hidden none,visible none");
    assertThat(page.executeScript(shownAt, 15_000)).isEqualTo("visible grayscale(1),visible none");
    assertThat(text()).containsPattern("The cluster has not answered since \\d{4}-");
  }

  @Test
  void aSearchLooksInTodayForATimeJustAheadAndShowsWhatWouldReorderItsLine() throws Exception {
    startNode("first");
    submitAndSignIn();

    LocalTime ahead = LocalTime.now(ZoneOffset.UTC).plusMinutes(3).truncatedTo(ChronoUnit.MINUTES);
    assertThat(open(SEARCH + "&at=" + ahead, " match")).contains("1 match");

    assertThat(open("pipeline?name=p&to=a%E2%80%AEb")).contains("a\\u202eb");
    open("find?name=p&match=a%E2%80%AEb");
    assertThat(browser.findElement(By.name("match")).getDomProperty("value"))
        .isEqualTo("a" + (char) 0x202e + "b");
  }

  @Test
  void anInputsOwnRateIsNamedAsWhatHoldsItBackAndAStopAsTheReasonForARestart() throws Exception {
    Process first = startNode("first");
    submitAndSignIn();
    shell.ok("upgrade", "p", "--in=in=in?follow=true&rate=1");
    shell.ok("stop", "p");
    first.destroyForcibly().waitFor();
    startNode("second");
    eventually("a cluster", () -> shell.run("nodes").code() == 0);
    Files.writeString(dir.resolve("in/b.jsonl"), "8\n".repeat(100_000));
    shell.ok("resume", "p");

    assertThat(open(PIPELINE, "p behind", "the input in is read no faster than its rate= allows"))
        .contains("it was stopped");
  }

  private Process startNode(String name) throws Exception {
    Path log = dir.resolve(name + ".log");
    Process node = shell.command("node", "--dir", name).redirectError(log.toFile()).start();
    processes.add(node);
    new Await(() -> Optional.of(node).filter(it -> !it.isAlive()), () -> Files.readString(log))
        .until("a node", () -> Files.exists(new LocalNode(dir.resolve(name)).addressFile()));
    return node;
  }

  private String address(String node) throws Exception {
    return new LocalNode(dir.resolve(node)).address();
  }

  private void submitAndSignIn() throws Exception {
    eventually("a cluster", () -> shell.run("nodes").code() == 0);
    Process console = shell.command("console").start();
    processes.add(console);
    shell.ok(
        "submit",
        PipelineJar.of(dir, Numbering.class),
        "--name=p",
        "--parallelism=1",
        "--epoch=500ms",
        "--in=in=in?follow=true",
        "--out=out=out");
    Outputs.await(dir.resolve("out"), 1);
    browser.get(console.inputReader(UTF_8).readLine());
    site = browser.getCurrentUrl();
  }

  /** Loads a page until it says all of this, and returns its text. */
  private String open(String page, String... words) throws Exception {
    new Await(Optional::empty, ConsoleFaultsIT::text)
        .until(
            "/" + page + " to say " + List.of(words),
            () -> {
              browser.get(site + page);
              return Stream.of(words).allMatch(text()::contains);
            });
    return text();
  }

  private static String text() {
    return browser.findElement(By.tagName("body")).getText();
  }
}
