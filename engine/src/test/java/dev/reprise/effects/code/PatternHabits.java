package dev.reprise.effects.code;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Spliterator;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Lists what each call that gets polls returns or throws, for a pattern and a text. */
@SuppressWarnings("StringSplitter")
public final class PatternHabits implements PipelineDefinition, BiFunction<String, String, Object> {
  @Override
  public void define(Pipeline pipeline) {}

  @Override
  public Object apply(String regex, String text) {
    List<Supplier<Object>> calls =
        List.of(
            () -> text.matches(regex),
            () -> text.replaceAll(regex, "<$0>"),
            () -> text.replaceFirst(regex, "$9"),
            () -> List.of(text.split(regex)),
            () -> List.of(text.split(regex, -1)),
            () -> Pattern.matches(regex, text),
            () -> List.of(Pattern.compile(regex).split(text, 2)),
            () -> Pattern.compile(regex).splitAsStream(text).toList(),
            () -> Pattern.compile(regex).asPredicate().test(text),
            () -> Pattern.compile(regex).matcher("").reset(text).results().count(),
            () -> Stream.of(text).map(Pattern.compile(regex)::matcher).toList().toString(),
            () -> Stream.of(regex).filter(text::matches).count(),
            () -> IntStream.rangeClosed(1, 200_000).skip(5).sorted().sum(),
            () -> halves(IntStream.range(0, 200_000).spliterator()),
            () -> halves(LongStream.rangeClosed(1, Long.MAX_VALUE / 2).spliterator()),
            () -> halves(new SplittableRandom(1).doubles(1_000).spliterator()),
            () -> halves(Stream.generate(text::trim).spliterator()),
            () -> LongStream.range(0, Long.MAX_VALUE).count(),
            () -> Stream.of(text, regex).collect(Collectors.toCollection(TreeSet::new)),
            () -> Stream.of(text).collect(ArrayDeque::new, Queue::add, Queue::addAll).toString(),
            () -> Stream.of(text, regex, text).filter(new TreeSet<>()::add).toList(),
            () -> Stream.iterate(text, it -> it + regex).limit(3).toList());
    List<Object> results = new ArrayList<>();
    for (Supplier<Object> call : calls) {
      try {
        results.add(call.get());
      } catch (RuntimeException e) {
        results.add(e.toString());
      }
    }
    return results;
  }

  private static List<Object> halves(Spliterator<?> whole) {
    List<Object> seen = new ArrayList<>();
    for (Spliterator<?> half : Arrays.asList(whole.trySplit(), whole)) {
      if (half != null) {
        seen.addAll(List.of(half.estimateSize(), half.characteristics()));
        half.tryAdvance(seen::add);
      }
    }
    return seen;
  }
}
