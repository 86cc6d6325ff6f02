package dev.reprise.data.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.JsonName;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.codec.Samples.Everything;
import dev.reprise.data.codec.Samples.Leaf;
import dev.reprise.data.codec.Samples.Tree;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"SameNameButDifferent", "UnusedNestedClass"}) // Versions of the same types.
class EvolutionTest {
  private static <A, B> B evolve(Class<A> was, A value, Class<B> now) {
    var in = new ByteReader(Samples.encode(was, value));
    Schema stored = new Schema.Parser().parse(Codecs.of(was).schema().toString());
    B result = Codecs.reading(now, stored).read(in);
    assertThat(in.remaining()).isZero();
    return result;
  }

  private static void refused(Class<?> was, Class<?> now, String... words) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codecs.reading(now, Codecs.of(was).schema()))
        .withMessageContainingAll(words);
  }

  @Test
  void anUnchangedTypeIsReadWithoutResolution() {
    Codec<Everything> codec = Codecs.of(Everything.class);
    Schema stored = new Schema.Parser().parse(codec.schema().toString());
    assertThat(Codecs.reading(Everything.class, stored)).isSameAs(codec);
  }

  @Test
  void gainedLostMovedAndWidenedFieldsResolveAsInAvro() throws IOException {
    record Later(
        Optional<String> last,
        long count,
        Tree tree,
        boolean flag,
        double ratio,
        @Nullable Instant seen,
        List<@Nullable Double> list,
        Map<String, Long> gained,
        @Nullable String note,
        Optional<Leaf> leaf) {}
    Schema was = Codecs.of(Everything.class).schema();
    Schema now = new Schema.Parser().parse(Codecs.of(Later.class).schema().toString());
    now.addAlias(was.getFullName());
    for (int seed = 0; seed < 100; seed++) {
      Everything value = new Samples(seed).everything();
      var decoder =
          DecoderFactory.get().binaryDecoder(Samples.encode(Everything.class, value), null);
      var theirs = new ByteArrayOutputStream();
      new GenericDatumWriter<>(now)
          .write(
              new GenericDatumReader<>(was, now).read(null, decoder),
              EncoderFactory.get().directBinaryEncoder(theirs, null));
      Later ours = evolve(Everything.class, value, Later.class);
      assertThat(Samples.encode(Later.class, ours))
          .as("seed %d", seed)
          .isEqualTo(theirs.toByteArray());
    }
  }

  private interface V1 {
    enum Size {
      S,
      L
    }

    sealed interface Event {}

    record Moved(int x) implements Event {}

    record Stopped(Size size) implements Event {}

    record Log(@Nullable Event event, Moved first, Set<Integer> ids, @Nullable Log next) {}
  }

  private interface V2 {
    enum Size {
      M,
      @JsonName("L")
      LARGE,
      S
    }

    sealed interface Event {}

    record Added() implements Event {}

    record Moved(long x, int y) implements Event {}

    @JsonName("Stopped")
    record Halted(Size size) implements Event {}

    record Diary(
        Optional<Event> event,
        Event first,
        @JsonName("ids") List<Long> numbers,
        @Nullable Diary next) {}
  }

  @Test
  void renamesAndNewCasesKeepTheirValues() {
    var last = new V1.Log(null, new V1.Moved(2), Set.of(), null);
    var log = new V1.Log(new V1.Stopped(V1.Size.L), new V1.Moved(1), Set.of(9, -1), last);
    assertThat(evolve(V1.Log.class, log, V2.Diary.class))
        .isEqualTo(
            new V2.Diary(
                Optional.of(new V2.Halted(V2.Size.LARGE)),
                new V2.Moved(1, 0),
                List.of(-1L, 9L),
                new V2.Diary(Optional.empty(), new V2.Moved(2, 0), List.of(), null)));
  }

  @Test
  void incompatibleChangesAreRefusedByField() {
    record Base(long n) {}
    record Narrowed(int n) {}
    record Retyped(String n) {}
    record Maybe(@Nullable Long n) {}
    record Renamed(long count) {}
    record Timed(long n, Instant at) {}
    record Listed(List<Long> n) {}
    record Unique(Set<Long> n) {}
    refused(Base.class, Narrowed.class, "Narrowed.n", "was long", "now int");
    refused(Base.class, Retyped.class, "Retyped.n");
    refused(Maybe.class, Base.class, "Base.n", "nullable");
    refused(Base.class, Renamed.class, "Renamed.count", "@JsonName(\"n\")");
    refused(Base.class, Timed.class, "Timed.at", "@Nullable");
    refused(Listed.class, Unique.class, "Unique.n");
    refused(V2.Size.class, V1.Size.class, "Size", "M, which no longer exists");
    refused(V2.Event.class, V1.Event.class, "Event", "Added");
  }
}
