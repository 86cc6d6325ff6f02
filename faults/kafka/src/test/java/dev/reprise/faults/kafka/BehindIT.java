package dev.reprise.faults.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.client.Job;
import dev.reprise.faults.kafka.crowded.Crowded;
import dev.reprise.faults.rig.Cli;
import dev.reprise.fixtures.Await;
import dev.reprise.fixtures.Browsers;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Setbacks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.JavascriptExecutor;
import org.openqa.selenium.WebDriver;

/** What {@code status} and a browser show of pipelines that one key keeps behind their topic. */
class BehindIT {
  private static final String HOT = "<i id=planted>/home</i>\u202e";
  private static final String SHOWN = "the key \"<i id=planted>/home</i>";

  @TempDir Path dir;
  private final List<Process> consoles = new ArrayList<>();
  private WebDriver browser;
  private Rig rig;
  private String site;

  @AfterEach
  void stop() throws Exception {
    consoles.forEach(it -> it.destroyForcibly().onExit().join());
    try (var _ = rig) {
      if (browser != null) {
        browser.quit();
      }
    }
  }

  @Test
  void theTaskAndItsKeyAreNamedAndTheAmountOutlastsALeader() throws Exception {
    browser = Browsers.start(dir);
    rig = new Rig(dir);
    rig.kafka.create("visits", 1);
    Path jar = PipelineJar.of(dir, Crowded.class);
    submit("timed", jar, true);
    submit("untimed", jar, false);
    visit("/first", false);
    awaitLag(it -> it.usualMillis().containsKey("in"));
    for (int i = 0; i < 200_000; i++) {
      visit(i % 10 == 0 ? "/page" + i % 1_000 : HOT, i % 10 != 0);
    }
    signIn(rig.cluster.cli());

    assertNamesTheTaskAndKey("untimed");
    assertNamesTheTaskAndKey("timed");
    assertThat(open("", "2 pipelines")).contains(SHOWN);
    assertARefreshKeepsTheScrolling();
    assertTheAmountOutlastsALeader();
    assertOnlyReadersOfRecordsSeeTheKey();
  }

  private void assertNamesTheTaskAndKey(String name) throws Exception {
    String page = open("pipeline?name=" + name, name + " behind", SHOWN, "Backlog", "[3] ");
    Matcher named = Pattern.compile("count\\[(\\d)] on \\S+ is busy").matcher(page);
    assertThat(named.find()).as(page).isTrue();
    int task = Integer.parseInt(named.group(1));
    assertThat(browser.findElements(By.cssSelector("meter, #planted")))
        .allMatch(it -> it.getTagName().equals("meter"))
        .hasSize(5 * 4);
    List<Integer> loads =
        browser.findElements(By.cssSelector("[title^='count['] meter")).stream()
            .map(it -> Integer.valueOf(it.getDomAttribute("value")))
            .toList();
    assertThat(loads.stream().max(Integer::compare)).contains(loads.get(task));
    assertThat(page).contains("busiest task " + task, "held by its task " + task + "'s backlog");

    assertThat(rig.cluster.cli().run("status", name).orThrow().out())
        .contains("held by   count[" + task + "] on ", SHOWN + "\\u202e\"", "its tasks [0] ")
        .contains("backlog   ");
  }

  private void assertARefreshKeepsTheScrolling() throws Exception {
    browser.manage().window().setSize(new Dimension(800, 400));
    open("pipeline?name=timed", "timed behind");
    var page = (JavascriptExecutor) browser;
    String box = "[...document.querySelectorAll('text.name')].at(-1)";
    String place = "const at = " + box + ".getBoundingClientRect(); return at.x < innerWidth";
    page.executeScript(box + ".scrollIntoView()");
    assertThat(page.executeScript(place)).isEqualTo(true);
    assertThat(page.executeScript("return scrollY > 0")).isEqualTo(true);

    Browsers.awaitRefresh(browser);

    Await.eventually("the graph's last box", () -> Boolean.TRUE.equals(page.executeScript(place)));
    assertThat(page.executeScript("return scrollY > 0")).isEqualTo(true);
  }

  private void assertTheAmountOutlastsALeader() throws Exception {
    long noted = awaitLag(it -> it.waitedMillis() >= 5_000).waitedMillis();
    rig.restartNode();

    Rig.eventually(() -> rig.client.status("timed").behind() != null);
    assertThat(rig.client.status("timed").behind().byMillis()).isGreaterThanOrEqualTo(noted);
    String page =
        open("pipeline?name=timed", "its leader changed", "Age of output", "Backlog", SHOWN);
    assertThat(page).containsPattern("behind since .*, by (up to )?\\d+ (s|min)");
    assertThat(page).containsPattern("Age of output \\d+ (s|min)");
    String line =
        browser
            .findElement(By.cssSelector("[aria-label^='Age of output'] polyline"))
            .getDomAttribute("points");
    assertThat(line.split(" ", -1))
        .as("points at an age of 0")
        .noneMatch(it -> it.endsWith(",100"));
  }

  private void assertOnlyReadersOfRecordsSeeTheKey() throws Exception {
    Cli owner = rig.cluster.cli();
    Map<String, String> environment = new HashMap<>(owner.environment());
    String token = owner.run("token", "create", "watcher", "--role", "status").orThrow().out();
    environment.put("REPRISE_TOKEN", token.strip());
    environment.put("REPRISE_STORE", "reprise://" + rig.cluster.nodes().getFirst().address());
    var watcher = new Cli(environment, owner.scratch());

    signIn(watcher);
    for (String page : List.of("", "pipeline?name=timed")) {
      open(page, "of its records have one key");
      assertThat(browser.getPageSource()).doesNotContain("planted");
    }
    assertThat(watcher.run("status", "timed", "--json").orThrow().out())
        .contains("hotKey")
        .doesNotContain("planted");
  }

  private void submit(String name, Path jar, boolean timed) throws Exception {
    rig.client.submit(
        new Job(
            name,
            jar,
            Map.of("timed", Boolean.toString(timed)),
            Map.of("in", rig.broker.url("visits")),
            Map.of("out", dir.resolve(name).toString()),
            4,
            Duration.ofSeconds(1),
            null));
  }

  private void visit(String page, boolean slow) {
    var visit = new Crowded.Visit(page, System.currentTimeMillis(), slow);
    var _ = rig.producer.send(new ProducerRecord<>("visits", new String(Json.bytes(visit), UTF_8)));
  }

  /** Waits until the manifest has such a lag. Records keep coming, so that epochs commit. */
  private Setbacks.Lag awaitLag(Predicate<Setbacks.Lag> wanted) throws Exception {
    var manifest = new Manifest(rig.cluster.store(), "timed");
    Rig.eventually(() -> {
      visit("/now", false);
      Setbacks.Lag lag = manifest.read().setbacks().lag();
      return lag != null && wanted.test(lag);
    });
    return manifest.read().setbacks().lag();
  }

  private void signIn(Cli as) throws Exception {
    Process console = as.command(List.of(), List.of("console")).start();
    consoles.add(console);
    browser.get(console.inputReader(UTF_8).readLine());
    site = browser.getCurrentUrl();
  }

  /** Loads a page until it says all of this, and returns its text. */
  private String open(String page, String... words) throws Exception {
    new Await(Optional::empty, this::text)
        .until(
            "/" + page + " to say " + List.of(words),
            () -> {
              browser.get(site + page);
              return Stream.of(words).allMatch(text()::contains);
            });
    return text();
  }

  private String text() {
    return browser.findElement(By.tagName("body")).getText();
  }
}
