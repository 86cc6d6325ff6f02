package dev.reprise.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JavaType;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Holds the messages to those of the releases that this one can share a cluster with. */
class WireNamesTest {
  private static final Path RELEASED = Path.of("src/test/resources/wire");
  private static final String REQUIRED = " required";

  @Test
  void theMessagesSuitEachReleasedWireVersion() throws IOException {
    Set<String> names = namesIn(ControlMessage.class);
    WireVersions spoken = WireVersions.OF_THIS_RELEASE;
    if (Boolean.getBoolean("wire.release")) {
      Files.write(Files.createDirectories(RELEASED).resolve(spoken.newest() + ".txt"), names);
    }

    assertThat(names).contains("/Ask/request/Status/pipeline String" + REQUIRED);
    for (int version = spoken.oldest(); version <= spoken.newest(); version++) {
      Path file = RELEASED.resolve(version + ".txt");
      if (version < spoken.newest() || Files.exists(file)) {
        assertThat(breaches(Set.copyOf(Files.readAllLines(file)), names)).as("%s", file).isEmpty();
      }
    }
  }

  sealed interface Released {
    record Ping(long id, String text) implements Released {}
  }

  sealed interface Renamed {
    record Pong(long id, String text) implements Renamed {}
  }

  sealed interface Retyped {
    record Ping(String id, String text) implements Retyped {}
  }

  sealed interface Demanding {
    record Ping(long id, String text, String more) implements Demanding {}
  }

  sealed interface Compatible {
    @JsonTypeName("Ping")
    record Pong(@JsonProperty("id") long number, String text, @Nullable String more, int count)
        implements Compatible {}

    record Other(String text) implements Compatible {}
  }

  @Test
  void onlyAChangeThatAnEarlierReleaseWouldMisreadIsABreach() {
    Set<String> released = namesIn(Released.class);
    assertThat(breaches(released, namesIn(Compatible.class))).isEmpty();
    for (Class<?> changed : List.of(Renamed.class, Retyped.class, Demanding.class)) {
      assertThat(breaches(released, namesIn(changed))).as("%s", changed).isNotEmpty();
    }
  }

  /**
   * What has gone or changed, and what is now required of a message that was released without it.
   */
  private static List<String> breaches(Set<String> released, Set<String> now) {
    Set<String> paths =
        released.stream().map(it -> it.split(" ", 2)[0]).collect(Collectors.toSet());
    return Stream.concat(
            released.stream().filter(it -> !now.contains(it)),
            now.stream()
                .filter(it ->
                    it.endsWith(REQUIRED)
                        && !released.contains(it)
                        && paths.contains(it.substring(0, it.lastIndexOf('/')))))
        .sorted()
        .toList();
  }

  private static Set<String> namesIn(Class<?> root) {
    Set<String> lines = new TreeSet<>();
    describe(Json.MAPPER.constructType(root), "", "", List.of(), lines);
    return lines;
  }

  private static void describe(
      JavaType type, String path, String required, List<JavaType> outer, Set<String> lines) {
    Class<?> raw = type.getRawClass();
    lines.add(
        path
            + " "
            + (raw.getName().startsWith("dev.reprise.") ? "own" : raw.getSimpleName())
            + required);
    if (outer.contains(type)) {
      return;
    }
    List<JavaType> within = Stream.concat(outer.stream(), Stream.of(type)).toList();
    if (type.isContainerType()) {
      describe(type.getContentType(), path + "/*", "", within, lines);
    } else if (raw.isEnum()) {
      Stream.of(raw.getEnumConstants())
          .forEach(it ->
              lines.add(path + "/" + Json.MAPPER.convertValue(it, String.class) + " constant"));
    } else if (raw.isSealed()) {
      for (Class<?> variant : raw.getPermittedSubclasses()) {
        JsonTypeName kept = variant.getAnnotation(JsonTypeName.class);
        String name =
            variant.isSealed() ? "" : "/" + (kept == null ? variant.getSimpleName() : kept.value());
        describe(
            Json.MAPPER.constructType(variant),
            path + name,
            variant.isSealed() ? required : "",
            within,
            lines);
      }
    } else if (raw.isRecord()) {
      var config = Json.MAPPER.getDeserializationConfig();
      for (var property : config.introspect(type).findProperties()) {
        var parameter = property.getConstructorParameter();
        if (parameter != null) {
          boolean needed =
              config.getAnnotationIntrospector().findSetterInfo(parameter).getValueNulls()
                  == Nulls.FAIL;
          describe(
              parameter.getType(),
              path + "/" + property.getName(),
              needed ? REQUIRED : "",
              within,
              lines);
        }
      }
    }
  }
}
