package dev.reprise.engine.graph;

import dev.reprise.api.Format;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.Formats;
import dev.reprise.formats.Innermost;
import dev.reprise.formats.protobuf.InputUse;
import dev.reprise.store.manifest.Plan;
import dev.reprise.types.ProtobufClasses;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds what a dataflow does with a source's records. */
public final class InputUses {
  private InputUses() {}

  /** A pipeline from an earlier release goes on dropping unknown fields until it is upgraded. */
  public static InputUse of(Dataflow dataflow, Plan.Operator source) {
    Stage own = dataflow.stage(source.name());
    boolean stored =
        own.logic() instanceof Logic.Source<?> it
            && Formats.isProtobuf(it.format())
            && own.steps().stream().anyMatch(step -> stores(step, it.inputType()));
    Set<String> published =
        Rule.DECODING.isIn(source.rules())
            ? publishedLater(dataflow, own, source.rules())
            : Set.of();
    return new InputUse(stored, published);
  }

  private static boolean stores(FusedStep step, Class<?> type) {
    return step instanceof FusedStep.ToSink<?> it
        ? Formats.isStagedAsJson(it.format()) || it.format() instanceof Format.Csv
        : carried(step).toList().equals(List.of(type));
  }

  private static Set<String> publishedLater(Dataflow dataflow, Stage source, int rules) {
    Set<String> published = new HashSet<>();
    Set<String> reached = new HashSet<>(source.targets());
    for (Stage stage : dataflow.stages()) {
      if (reached.contains(stage.name())) {
        reached.addAll(stage.targets());
        List<? extends FusedStep> ends =
            Rule.LATE_OUTPUTS.isIn(rules) ? stage.sinks() : FusedStep.leaves(stage.steps());
        for (FusedStep step : ends) {
          if (step instanceof FusedStep.ToSink<?> sink) {
            var written = Innermost.of(sink.format(), sink.type(), rules);
            if (Formats.isProtobuf(written.format())) {
              published.addAll(ProtobufClasses.messagesIn(written.type()));
            }
          }
        }
      }
    }
    if (!published.isEmpty()) {
      published.retainAll(
          FusedStep.leaves(source.steps()).stream()
              .flatMap(InputUses::carried)
              .flatMap(it -> ProtobufClasses.messagesIn(it).stream())
              .toList());
    }
    return published;
  }

  private static Stream<Class<?>> carried(FusedStep step) {
    return switch (step) {
      case FusedStep.ToEdge it -> it.keying().type().classes().stream();
      case FusedStep.Nearby it -> it.keying().type().classes().stream();
      case FusedStep.Forwarded<?> it -> it.type().classes().stream();
      default -> Stream.empty();
    };
  }
}
