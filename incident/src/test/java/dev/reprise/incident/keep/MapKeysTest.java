package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.reprise.api.Pipeline;
import dev.reprise.data.codec.Kind;
import dev.reprise.incident.Recording;
import dev.reprise.incident.show.Listing;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import java.io.ByteArrayOutputStream;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The keys of a named map get pseudonyms, whatever their type and wherever the map comes from. */
class MapKeysTest {
  /** Passes maps on, and asks for others. The parameter {@code fix} changes its result. */
  public static final class Wallets extends Bank {
    public record Wallet(
        String clerk,
        Map<BigDecimal, Long> cards,
        Map<Short, Long> pins,
        Map<Byte, Long> ages,
        Map<Double, Long> places,
        Map<Character, Long> initials,
        Map<byte[], Long> prints) {}

    public record Query(Map<String, String> hours, int floor) {}

    public record Staff(Map<String, Long> wages) {}

    @Override
    public void define(Pipeline pipeline) {
      String fix = pipeline.parameter("fix", "");
      var staff =
          pipeline
              .lookup("staff", Query.class, Staff.class)
              .calling(_ -> new Staff(Map.of("ALICE".concat(" SMITH"), 5L)));
      var wallets = pipeline.read("in", Wallet.class).untimed();
      List.of("large", "running", "turnover").forEach(wallets.filter(_ -> false)::writeTo);
      wallets
          .keyBy(_ -> "all")
          .process(
              "ledger",
              Long.class,
              String.class,
              (it, _, out) ->
                  out.emit(staff.get(new Query(Map.of(it.clerk(), ""), 4040)).wages().size() + fix))
          .writeTo("posted");
    }
  }

  @TempDir static Path dir;
  private static Path fetched;

  @BeforeAll
  static void record() throws Exception {
    try (var run = new Recording(dir, 1, Wallets.class).start(1, Set.of("in", "ledger"))) {
      run.feedLine(
          """
          {"cards":{"4111111111111111":1,"1234.56":1},"pins":{"31234":1},"ages":{"-123":1},\
          "clerk":"ERIN JONES","places":{"51.50735":1},"initials":{"Q":1},\
          "prints":{"c2VjcmV0cHJpbnRz":1}}\
          """);
      run.awaitLines(1).commitAfter(2).stop();
      fetched = run.fetch(new Selection.Key("ledger", 1, 1, "all"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "cards, 4111111111111111",
    "cards, 1234.56",
    "pins, 31234",
    "ages, -123",
    "places, 51.50735",
    "initials, Q",
    "prints, c2VjcmV0cHJpbnRz",
    "wages, ALICE SMITH",
    "hours, ERIN JONES"
  })
  void noRealKeyIsKept(String field, String key, @TempDir Path project) throws Exception {
    var options = new Keeper.Options(null, List.of(field), null, Map.of("fix", "!"));
    Keeper.Kept kept = Keeper.keep(fetched, null, project, options, Progress.NONE);

    assertThat(shown(fetched)).contains('"' + key + '"');
    assertThat(shown(Path.of(kept.files().get(1)))).contains(field).doesNotContain('"' + key + '"');
  }

  @Test
  void aQuestionThatTheCodeNoLongerAsksIsNamed(@TempDir Path project) {
    var options = new Keeper.Options(null, List.of("floor"), null, Map.of("fix", "!"));

    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> Keeper.keep(fetched, null, project, options, Progress.NONE))
        .withMessageContaining("production's code throws")
        .withMessageContaining("staff");
  }

  private static String shown(Path bundle) throws Exception {
    var text = new StringBuilder();
    Listing.show(bundle, null, text::append);
    return text.toString();
  }

  @Test
  void aClassThatThisJdkCannotReadIsPassedOver() throws Exception {
    var jar = new ByteArrayOutputStream();
    try (var out = new ZipOutputStream(jar)) {
      out.putNextEntry(new ZipEntry("META-INF/versions/99/Later.class"));
      out.write(ClassFile.of().build(ClassDesc.of("Later"), it -> it.withVersion(143, 0)));
      out.putNextEntry(new ZipEntry("Text.class"));
      out.write("no class".getBytes(UTF_8));
      out.putNextEntry(new ZipEntry("Spelt.class"));
      out.write(
          ClassFile.of()
              .build(ClassDesc.of("Spelt"), it -> it.constantPool().stringEntry("email")));
    }
    var maps = new MapFields();
    maps.addConstantsOf(jar.toByteArray());

    assertThat(maps.isData("email", List.of(Kind.STRING))).isFalse();
    assertThat(maps.isData("alice", List.of(Kind.STRING))).isTrue();
  }
}
