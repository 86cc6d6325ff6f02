package dev.reprise.store.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.MemoryStore;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScreenedManifestTest {
  record Head(Map<String, String> parameters, SectionedJson.Section rest) {}

  @Test
  void anObjectWithSectionsLosesItsValuesAndKeepsItsSections() throws IOException {
    var level = new FeatureLevel(FeatureLevel.Supported.BY_THIS_RELEASE);
    level.reach(7);
    var builder = new SectionedJson.Builder();
    var head = new Head(Map.of("rate", "hunter2"), builder.add(SectionedJson.compress("runs")));
    var store = new MemoryStore();
    store.create("summary", builder.seal(head, level));

    byte[] served = ScreenedManifest.read(store, "summary");

    var object = SectionedJson.open(new MemoryStore(), "summary", served, level);
    String rate = object.head(Head.class).parameters().get("rate");
    assertThat(rate).doesNotContain("hunter2");
    assertThat(ScreenedManifest.has(rate, "hunter2")).isTrue();
    assertThat(object.section(head.rest(), String.class)).isEqualTo("runs");
    assertThat(VersionedJson.versionOf(served)).isEqualTo(7);
  }
}
