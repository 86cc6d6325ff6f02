package dev.reprise.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.reprise.fixtures.FreePorts;
import dev.reprise.fixtures.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.openqa.selenium.WebDriver;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Starts a real browser, or skips the test if there is none. */
final class Browsers {
  private Browsers() {}

  static WebDriver start(Path downloads) throws Exception {
    Optional<Path> driver = Programs.find("chromedriver");
    Optional<Path> chromium = Programs.find("chromium");
    if (driver.isEmpty() || chromium.isEmpty()) {
      System.err.println(
          "SKIPPED the console in a browser: chromium and chromedriver are not on the PATH");
    }
    assumeTrue(driver.isPresent() && chromium.isPresent());
    var options =
        new ChromeOptions()
            .setBinary(chromium.get().toFile())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
            .setExperimentalOption(
                "prefs", Map.of("download.default_directory", downloads.toString()));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    var browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(driver.get().toFile())
                .usingPort(FreePorts.take())
                .withTimeout(Duration.ofMinutes(2))
                .build(),
            options);
    browser.manage().timeouts().implicitlyWait(Duration.ofMinutes(2));
    // Live pages reload themselves, which would take an element from under the test.
    String stayPut =
        """
        navigation.addEventListener('navigate', event => {
          if (event.destination.url === location.href) event.preventDefault();
        });
        """;
    browser.executeCdpCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", stayPut));
    return browser;
  }
}
