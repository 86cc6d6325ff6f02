package dev.reprise.engine.operator;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.Sessions;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives each function of a window or a session a record of its own. The first has the one that the
 * operator decoded, and it is decoded again for each of the others.
 */
public final class OwnRecords {
  private final Supplier<?> decodeAgain;
  private @Nullable Object given;

  /** {@code decodeAgain} decodes the row that the operator is handling. */
  public OwnRecords(Supplier<?> decodeAgain) {
    this.decodeAgain = decodeAgain;
  }

  public Logic.Keyed givenTo(Logic.Keyed logic) {
    return switch (logic) {
      case Logic.Windowed<?, ?, ?> it -> windows(it);
      case Sessions<?, ?, ?> it -> sessions(it);
      default -> logic;
    };
  }

  public Emitter<Object> givenTo(Emitter<Object> lateSteps) {
    return record -> lateSteps.emit(own(record));
  }

  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  private <T> T own(T record) {
    if (record == given) {
      return (T) decodeAgain.get();
    }
    given = record;
    return record;
  }

  private <K, T, R> Logic.Keyed windows(Logic.Windowed<K, T, R> it) {
    return new Logic.Windowed<>(
        it.keyType(),
        it.input(),
        it.windows(),
        it.latenessMillis(),
        aggregates(it.aggregates()),
        it.result(),
        it.lateSteps());
  }

  private <K, T, R> Logic.Keyed sessions(Sessions<K, T, R> it) {
    return new Sessions<K, T, R>(
        it.keyType(),
        it.input(),
        gap(it.gapMillis()),
        it.latenessMillis(),
        aggregates(it.aggregates()),
        it.result(),
        it.lateSteps());
  }

  private <T> ToLongFunction<T> gap(ToLongFunction<T> gap) {
    return gap instanceof Sessions.FixedGap ? gap : record -> gap.applyAsLong(own(record));
  }

  private <T> List<Aggregate<T, ?>> aggregates(List<Aggregate<T, ?>> all) {
    return all.stream().<Aggregate<T, ?>>map(this::aggregate).toList();
  }

  @SuppressWarnings("unchecked") // An unboxed function takes the aggregate's records.
  private <T, A> Aggregate<T, A> aggregate(Aggregate<T, A> it) {
    Function<T, A> ofOne = record -> it.ofOne().apply(own(record));
    if (it.ofOne() instanceof Aggregate.LongOf<?> longOf) {
      var unboxed = (ToLongFunction<T>) longOf.unboxed();
      ofOne = (Function<T, A>) new Aggregate.LongOf<T>(record -> unboxed.applyAsLong(own(record)));
    }
    return new Aggregate<>(it.type(), ofOne, it.merge());
  }
}
