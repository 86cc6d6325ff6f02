package dev.reprise.cluster.pipelines;

import com.fasterxml.jackson.core.json.PackageVersion;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.cluster.pipelines.Counting.Word;
import io.netty.util.Version;

/** Writes the versions of Jackson and Netty that its code sees. */
public final class Versions implements PipelineDefinition {
  public record Seen(String jackson, String netty) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("words", Word.class)
        .untimed()
        .map(Seen.class, _ -> new Seen(PackageVersion.VERSION.toString(), nettyVersion()))
        .writeTo("counts");
  }

  private static String nettyVersion() {
    return Version.identify(Version.class.getClassLoader()).get("netty-common").artifactVersion();
  }
}
