package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.verify.Replay;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one attempt's code has set is no more seen by another's than on a node. */
class OwnClassesTest {
  /** Sets the zone that a parameter names, or a payment's branch, and keeps the parameter. */
  public static final class Zoned extends Bank {
    private static final AtomicReference<@Nullable String> FIRST = new AtomicReference<>();

    @Override
    public void define(Pipeline pipeline) {
      String zone = pipeline.parameter("zone", "");
      set(zone);
      FIRST.compareAndSet(null, zone);
      var zones =
          pipeline
              .read("in", Payment.class)
              .untimed()
              .map(
                  String.class,
                  it -> {
                    set(it.branch());
                    return ZoneId.systemDefault().getId() + " " + zone.equals(FIRST.get());
                  });
      zones.writeTo("large");
      List.of("posted", "running", "turnover").forEach(zones.filter(_ -> false)::writeTo);
    }

    private static void set(String zone) {
      if (!zone.isEmpty()) {
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
      }
    }
  }

  /** Makes a constant of the default zone, which a lookup's client may have set by then. */
  public static final class Constant extends Bank {
    static final class Days {
      static final ZoneId ZONE = ZoneId.systemDefault();

      private Days() {}
    }

    @Override
    public void define(Pipeline pipeline) {
      var client =
          pipeline
              .lookup("zones", String.class, String.class)
              .calling(zone -> {
                TimeZone.setDefault(TimeZone.getTimeZone(zone));
                return zone;
              });
      var zones =
          pipeline
              .read("in", Payment.class)
              .untimed()
              .map(
                  String.class,
                  it -> (it.branch().isEmpty() ? "" : client.get(it.branch())) + Days.ZONE);
      zones.writeTo("large");
      List.of("posted", "running", "turnover").forEach(zones.filter(_ -> false)::writeTo);
    }
  }

  private static final String CHATHAM = "Pacific/Chatham";

  @TempDir Path dir;
  private Recording run;

  @BeforeEach
  void start() throws Exception {
    run = new Recording(dir, 1, Zoned.class);
  }

  @AfterEach
  void close() throws Exception {
    run.close();
  }

  @Test
  void otherParametersDoNotGetWhatProductionsDefinitionSets() throws Exception {
    attempt(CHATHAM, "");
    var fix = new Answers().set(Map.of("zone", ""));
    assertThat(trial(null, fix)).startsWith("diverged");
    Path bundle = run.fetch(new Selection.Task("in", 1, 1, 0));
    assertThat(Replay.run(bundle, null, fix, null).exitCode()).isOne();
  }

  @Test
  void aLaterVersionDoesNotGetWhatAnEarlierDefinitionSet() throws Exception {
    attempt(CHATHAM, "");
    attempt("", "");
    assertThat(trial(null, new Answers())).startsWith("identical");
    assertThat(trial(Recording.jar(dir, Zoned.class), new Answers())).startsWith("identical");
  }

  @Test
  void anAuditKeepsVersionsApart() throws Exception {
    attempt(CHATHAM, "");
    attempt("", "");
    assertThat(Auditor.audit(run.store, Recording.NAME, _ -> {}).exitCode()).isZero();
  }

  @Test
  void aLaterAttemptDoesNotGetWhatAnEarlierEventSet() throws Exception {
    attempt("", CHATHAM);
    attempt("", "");
    assertThat(trial(null, new Answers())).startsWith("identical");
  }

  @Test
  void anAuditMakesEachAttemptsConstantsAgain() throws Exception {
    run.use(Constant.class, Map.of());
    attempt("", "");
    attempt("", CHATHAM);
    assertThat(run.output(2, "in", 0)).contains(CHATHAM + CHATHAM);
    assertThat(Auditor.audit(run.store, Recording.NAME, _ -> {}).exitCode()).isZero();
  }

  private void attempt(String zone, String branch) throws Exception {
    run.restartWith(Map.of("zone", zone)).start(1, Set.of("in"));
    run.feed(List.of(new Payment(1, "ann", branch, 0, 10))).awaitLines(1).commit().stop();
  }

  private String trial(@Nullable Path jar, Answers answers) throws Exception {
    var subject = new Trial.Subject(jar, answers);
    return Trial.run(
            run.store, Recording.NAME, subject, EpochRange.fromEpoch(1), null, Progress.NONE)
        .toString();
  }
}
