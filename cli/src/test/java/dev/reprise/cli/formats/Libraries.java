package dev.reprise.cli.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.Version;
import java.io.IOException;

/** Decodes with its own Jackson, encodes with its own Netty, and says which versions it sees. */
public final class Libraries implements PipelineDefinition {
  public record Word(String word) {}

  public record Seen(String hex, long n, String jackson, String netty) {}

  @Override
  public void define(Pipeline pipeline) {
    var mapper = new ObjectMapper();
    var jackson =
        new Format.Custom<Word>() {
          @Override
          public Word decode(byte[] bytes) throws IOException {
            return mapper.readValue(bytes, Word.class);
          }

          @Override
          public byte[] encode(Word word) throws IOException {
            return mapper.writeValueAsBytes(word);
          }

          @Override
          public boolean isLines() {
            return true;
          }
        };
    pipeline
        .read("words", Word.class, jackson)
        .untimed()
        .keyBy(Word::word)
        .process(
            "count",
            Long.class,
            Seen.class,
            (in, state, out) ->
                out.emit(
                    new Seen(
                        ByteBufUtil.hexDump(Unpooled.wrappedBuffer(in.word().getBytes(UTF_8))),
                        state.set(state.orElse(0L) + 1),
                        mapper.version().toString(),
                        Version.identify().get("netty-buffer").artifactVersion())))
        .writeTo("seen");
  }
}
