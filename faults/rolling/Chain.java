package rolling;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;

/** Links each key's records in a hash chain, so that a lost, repeated or reordered one shows. */
public final class Chain implements PipelineDefinition {
  public record Entry(long id, String key) {}

  public record Link(long id, long hash) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("entries", Entry.class)
        .untimed()
        .keyBy(Entry::key)
        .process(
            "chain",
            Link.class,
            Link.class,
            (entry, state, out) -> {
              long before = state.orElse(new Link(0, 0)).hash();
              out.emit(state.set(new Link(entry.id(), (before * 31 + entry.id()) % 1_000_000_007)));
            })
        .writeTo("links");
  }
}
