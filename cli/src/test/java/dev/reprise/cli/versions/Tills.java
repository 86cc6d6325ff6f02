package dev.reprise.cli.versions;

import dev.reprise.api.ListState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import org.jspecify.annotations.Nullable;

/** Versions of a pipeline that totals each shop's sales. */
@SuppressWarnings("SameNameButDifferent") // As they would be in successive jars.
public final class Tills {
  /** The first version throws on this amount. */
  public static final long REFUND = -1;

  private Tills() {}

  public record Receipt(long id, String shop, long total, long sales) {}

  public static final class First implements PipelineDefinition {
    record Sale(long id, String shop, long amount) {}

    record Till(long total, String lastShop) {}

    @Override
    public void define(Pipeline pipeline) {
      StateField<ListState<Sale>> sales = StateField.list("sales", Sale.class);
      pipeline
          .read("sales", Sale.class)
          .untimed()
          .keyBy(Sale::shop)
          .keeping(sales)
          .process(
              "till",
              Till.class,
              Receipt.class,
              (sale, state, out) -> {
                if (sale.amount == REFUND) {
                  throw new IllegalStateException("no refunds");
                }
                long total = state.orElse(new Till(0, "")).total + sale.amount;
                state.set(new Till(total, sale.shop));
                state.get(sales).add(sale);
                out.emit(new Receipt(sale.id, sale.shop, total, state.get(sales).size()));
              })
          .writeTo("receipts");
    }
  }

  /**
   * Its state and its list's elements gain, lose and reorder fields, and it has another operator.
   */
  public static final class Second implements PipelineDefinition {
    record Sale(@Nullable String clerk, long amount, String shop, long id) {}

    record Till(int refunds, long total) {}

    @Override
    public void define(Pipeline pipeline) {
      StateField<ListState<Sale>> sales = StateField.list("sales", Sale.class);
      var receipts =
          pipeline
              .read("sales", Sale.class)
              .untimed()
              .keyBy(Sale::shop)
              .keeping(sales)
              .process(
                  "till",
                  Till.class,
                  Receipt.class,
                  (sale, state, out) -> {
                    Till before = state.orElse(new Till(0, 0));
                    long listed = 0;
                    for (Sale earlier : state.get(sales)) {
                      listed += earlier.amount;
                    }
                    if (listed != before.total) {
                      throw new IllegalStateException(listed + " is listed, not " + before.total);
                    }
                    long total = before.total + sale.amount;
                    state.set(new Till(before.refunds + (sale.amount < 0 ? 1 : 0), total));
                    state.get(sales).add(sale);
                    out.emit(new Receipt(sale.id, sale.shop, total, state.get(sales).size()));
                  });
      receipts.writeTo("receipts");
      receipts
          .keyBy(_ -> "all")
          .process(
              "count",
              Long.class,
              Long.class,
              (_, state, out) -> out.emit(state.set(state.orElse(0L) + 1)))
          .writeTo("counts");
    }
  }

  public static final class Incompatible implements PipelineDefinition {
    record Till(String total) {}

    @Override
    public void define(Pipeline pipeline) {
      pipeline
          .read("sales", First.Sale.class)
          .untimed()
          .keyBy(First.Sale::shop)
          .process("till", Till.class, Receipt.class, (_, _, _) -> {})
          .writeTo("receipts");
    }
  }
}
