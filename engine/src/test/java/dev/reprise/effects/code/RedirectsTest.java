package dev.reprise.effects.code;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.effects.RecordedOutside;
import dev.reprise.effects.Redirected;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.store.StoredObject;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RedirectsTest {
  private static final long NOW = Instant.parse("2001-12-31T20:00:00Z").toEpochMilli();
  private static final Origin ORIGIN = new Origin(NOW, 1, 2, true);

  static <T> T during(Origin origin, long event, Supplier<T> code) {
    return during(origin, event, LogHeader.RULES, code);
  }

  static <T> T during(Origin origin, long event, int rules, Supplier<T> code) {
    var outside = new RecordedOutside(header(origin, rules));
    outside.play(Bytes.EMPTY, () -> event);
    outside.enter();
    try {
      return code.get();
    } finally {
      outside.leave();
    }
  }

  static LogHeader header(Origin origin, int rules) {
    return new LogHeader(
        "p",
        1,
        1,
        "o",
        0,
        new StoredObject("none", 0, 0),
        Map.of(),
        0,
        0,
        List.of(),
        Set.of(),
        Map.of("zone", "Asia/Tokyo", "locale", "tr-TR"),
        origin,
        rules);
  }

  @SuppressWarnings("unchecked")
  private static Supplier<Map<String, String>> redirected() {
    return (Supplier<Map<String, String>>) Reloaded.of(OrdinaryJava::new).get();
  }

  @Test
  void everyClockSaysWhatWasRecorded() {
    assertEquals(
        Collections.nCopies(20, NOW).toString(), during(ORIGIN, 0, redirected()).get("clock"));
  }

  @Test
  void theZoneAndLocaleAreProductions() {
    Map<String, String> seen = during(ORIGIN, 0, redirected());
    assertEquals(
        "[Asia/Tokyo, Asia/Tokyo, 2002-01-01, 05:00, 2002-01-01T05:00, 05:00+09:00, 5, 2002,"
            + " 2002-01, --01-01, 2002-01-01, 5, 05]",
        seen.get("local"));
    assertEquals(
        "[tr_TR, tr_TR, İ, ı, 1,5, 1,5, 1,5, 1,5, 1,5, 1,5, ,, true, Ocak, Ocak, Ocak 05, 05:00]",
        seen.get("locale"));
  }

  @Test
  void randomValuesFollowFromTheSeedAndTheEventAlone() {
    Map<String, String> first = during(ORIGIN, 5, redirected());
    Map<String, String> otherEvent = during(ORIGIN, 6, redirected());
    Map<String, String> otherSeed = during(new Origin(NOW, 3, 4, true), 5, redirected());

    assertEquals(first, during(ORIGIN, 5, redirected()));
    List<String> drawn = first.keySet().stream().filter(it -> it.startsWith("random")).toList();
    assertEquals(13, drawn.size());
    for (String name : drawn) {
      assertNotEquals(first.get(name), otherEvent.get(name), name);
      assertNotEquals(first.get(name), otherSeed.get(name), name);
    }
    assertEquals(Collections.nCopies(3, new Random(7).nextLong()).toString(), first.get("seeded"));
  }

  @Test
  void aLogThatIsNotKeyedKeepsTheValuesOfItsRelease() {
    assertEquals(
        "[4000795f-8e33-42a8-ae83-6224e01a4ef3, -1350035877655894411]",
        during(
            new Origin(NOW, 1, 2, false),
            5,
            () -> List.of(Redirected.randomUUID(), Redirected.seed()).toString()));
  }

  /** The value is OpenSSL's, for the key 1, 2 and the block 5, 1. */
  @Test
  void aUuidIsACipherBlockAndNumbersDoNotGiveItsKeyAway() {
    assertEquals(
        "43e30605-443f-4300-9796-64dd8cb6f7d4",
        during(ORIGIN, 5, Redirected::randomUUID).toString());
    assertNotEquals(
        during(new Origin(NOW, 1, 2, false), 5, Redirected::seed),
        during(ORIGIN, 5, Redirected::seed));
  }

  @Test
  void uuidsAreValidAndDoNotRepeat() {
    Set<UUID> all = new HashSet<>();
    for (int event = 0; event < 20_000; event++) {
      all.addAll(
          during(ORIGIN, event, () -> List.of(Redirected.randomUUID(), Redirected.randomUUID())));
    }
    assertEquals(40_000, all.size());
    assertTrue(all.stream().allMatch(id -> id.version() == 4 && id.variant() == 2));
  }

  @Test
  void mathIsStrictExceptForALogThatWasRecordedWithoutIt() {
    Stream<DoubleUnaryOperator> strict =
        Stream.of(
            StrictMath::sin,
            StrictMath::cos,
            StrictMath::exp,
            StrictMath::log,
            StrictMath::cbrt,
            StrictMath::tanh,
            x -> StrictMath.pow(x, 1.3));

    assertEquals(
        List.of(strict.map(OrdinaryJava::digest).toList()).toString(),
        during(ORIGIN, 0, redirected()).get("math"));
    assertEquals(new OrdinaryJava().get().get("math"), during(null, 0, redirected()).get("math"));
  }

  @Test
  void outsideAnEventTheCodeGetsTheJvmsOwn() {
    long before = System.currentTimeMillis();
    Map<String, String> seen = redirected().get();

    assertTrue(Long.parseLong(seen.get("clock").split("[\\[,]", -1)[1]) >= before);
    assertNotEquals(seen.get("random 5"), redirected().get().get("random 5"));
  }

  @Test
  void callsThatGetPollsReturnAndThrowWhatTheJdksDo(@TempDir Path dir) throws Exception {
    try (var code = PipelineCode.load(HabitsJar.pack(dir, PatternHabits.class, Map.of()))) {
      for (String regex : Arrays.asList(",", "", "\\s*,\\s*", "(?i)(a)\\b.*", "[a-", null)) {
        for (String text : Arrays.asList("A , b,,c,,", "", "none", null)) {
          assertEquals(
              new PatternHabits().apply(regex, text), HabitsJar.call(code.get(), regex, text));
        }
      }
    }
  }

  @Test
  void aLambdaIsUsedAsItIs() {
    PipelineDefinition lambda = _ -> {};
    assertSame(lambda, Reloaded.of(() -> lambda).get());
  }

  @Test
  void realLibrariesStillVerify() throws Exception {
    int changed = 0;
    for (Class<?> library : List.of(Schema.class, JsonNode.class)) {
      Path file = Path.of(library.getProtectionDomain().getCodeSource().getLocation().toURI());
      try (var jar = new JarFile(file.toFile())) {
        for (var entry : jar.stream().filter(it -> it.getName().endsWith(".class")).toList()) {
          byte[] original = jar.getInputStream(entry).readAllBytes();
          byte[] rewritten =
              Initializers.enclose(Polls.addTo(Rewriter.rewrite(Confinement.addTo(original))));
          if (!Arrays.equals(original, rewritten)) {
            changed++;
            assertArrayEquals(errors(original), errors(rewritten), entry.getName());
          }
        }
      }
    }
    assertTrue(changed > 50, changed + " classes changed");
  }

  /** A class may fail for want of an optional library, but then both versions do. */
  private static Object[] errors(byte[] bytes) {
    var resolver = ClassHierarchyResolver.ofResourceParsing(RedirectsTest.class.getClassLoader());
    return ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver)).verify(bytes).stream()
        .map(Object::getClass)
        .toArray();
  }
}
