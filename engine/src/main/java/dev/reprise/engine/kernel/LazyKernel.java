package dev.reprise.engine.kernel;

import dev.reprise.data.batch.Cells;
import dev.reprise.data.batch.RowLayout;
import dev.reprise.data.batch.Rows;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.EmitterChain;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task's kernel for one kind of event. It is made once the task has had enough events to pay
 * for it, by when the classes that they use have been initialised. It is given up if it declines
 * over a third of them.
 */
public final class LazyKernel {
  private static final Logger LOG = LoggerFactory.getLogger(LazyKernel.class);
  private static final int EVENTS_BEFORE = 500;
  private static final long NEVER = Long.MIN_VALUE;

  /** A kernel gains a point for each event that it handles, and loses two for each other. */
  private static final int MOST_POINTS = 100_000;

  /** By their bytes, for as long as the class that defined their pipeline lives. */
  private static final ClassValue<Map<ByteBuffer, Kernel>> KERNELS =
      new ClassValue<>() {
        @Override
        protected Map<ByteBuffer, Kernel> computeValue(Class<?> definition) {
          return new ConcurrentHashMap<>();
        }
      };

  private final EmitterChain chain;
  private final String event;
  private final Supplier<@Nullable FlatType> input;
  private final Consumer<EventModel> handling;
  private @Nullable Kernel kernel;
  private @Nullable RowLayout layout;
  private long untilMade = NEVER;
  private long points = MOST_POINTS;

  private LazyKernel(
      EmitterChain chain,
      String event,
      Supplier<@Nullable FlatType> input,
      Consumer<EventModel> handling) {
    this.chain = chain;
    this.event = event;
    this.input = input;
    this.handling = handling;
  }

  public static LazyKernel ofLines(EmitterChain chain, Logic.Source<?> source) {
    return new LazyKernel(
        chain, "Lines", () -> FlatType.inLines(source.inputType()), model -> model.onLine(source));
  }

  public static LazyKernel ofRecords(EmitterChain chain, Logic.Processed<?, ?, ?, ?> process) {
    return new LazyKernel(
        chain,
        "Records",
        () -> EventModel.rowsOf(process.input(), process.keyType()),
        model -> model.onRecord(process));
  }

  public static LazyKernel ofTimers(EmitterChain chain, Logic.Processed<?, ?, ?, ?> process) {
    return new LazyKernel(chain, "Timers", () -> null, model -> model.onTimer(process));
  }

  /**
   * There is a kernel only after this, and only under {@code -Dreprise.kernels=on}.
   *
   * <p>That switch made parcel-eta 1.16 times as fast, in three rounds that ranged from 0.98 to
   * 1.18 (journal/figures-of-kernels.md). It is off because a fault in a translation alters records
   * in silence (journal/bugs/new-key-corrupts-batch.md). Turn it on for a pipeline that is short of
   * CPU, once it measures faster that way and an audit of its captures is identical.
   */
  public void allow() {
    untilMade = "on".equals(System.getProperty("reprise.kernels")) ? EVENTS_BEFORE : NEVER;
  }

  /** The kernel, if there is one by now. */
  public @Nullable Kernel get() {
    if (untilMade == 0) {
      untilMade = NEVER;
      kernel = make();
    }
    return kernel;
  }

  /** Counts events that have been handled, by the kernel or not. */
  public void count(long events) {
    untilMade = untilMade == NEVER ? NEVER : Math.max(0, untilMade - events);
    points = Math.min(MOST_POINTS, points + events);
  }

  /** Whether the kernel reads rows of that layout. */
  public boolean reads(Rows rows) {
    return layout != null && Cells.areAlike(layout, Cells.layout(rows));
  }

  /** The layout of the rows that the kernel reads, if there is a kernel. */
  public @Nullable RowLayout layout() {
    return kernel == null ? null : layout;
  }

  /** Whether there is a kernel, and it has lately handled far more events than it has declined. */
  public boolean handlesMost() {
    return kernel != null && points > MOST_POINTS - EVENTS_BEFORE;
  }

  /** Notes that the kernel has declined an event. */
  public void declined() {
    points -= 3;
    if (points < 0 && kernel != null) {
      LOG.debug("{} of {} give up their kernel", event, chain.stage.name());
      kernel = null;
    }
  }

  private @Nullable Kernel make() {
    var formulas = new Formulas();
    try {
      FlatType type = input.get();
      List<Way> ways = explore(formulas);
      List<String> obstacles =
          ways.stream().filter(it -> it.obstacle != null).map(it -> "" + it.obstacle).toList();
      if (obstacles.size() == ways.size()) {
        throw new Untranslatable(obstacles.getLast());
      }
      LOG.debug("{} of {}: {} ways, less {}", event, chain.stage.name(), ways.size(), obstacles);
      layout = type == null ? null : Cells.layoutOf(type.kinds);
      return KERNELS
          .get(chain.definition)
          .computeIfAbsent(
              ByteBuffer.wrap(Generator.generate(event, formulas, ways)), LazyKernel::define);
    } catch (Untranslatable e) {
      LOG.debug("{} of {} have no kernel: {}", event, chain.stage.name(), e.getMessage());
      return null;
    } catch (RuntimeException | LinkageError | StackOverflowError e) {
      // The functions do the same without a kernel, so none that can't be made may stop them.
      LOG.warn("{} of {} will be handled without a kernel", event, chain.stage.name(), e);
      return null;
    }
  }

  private List<Way> explore(Formulas formulas) {
    Bytecode bytecode = Bytecode.of(chain.definition);
    synchronized (bytecode) {
      bytecode.begin();
      return Way.explore(
          formulas, way -> handling.accept(new EventModel(new Interpreter(way, bytecode), chain)));
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // It wraps a whole array.
  private static Kernel define(ByteBuffer bytes) {
    try {
      Class<?> type = MethodHandles.lookup().defineHiddenClass(bytes.array(), true).lookupClass();
      return (Kernel) type.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("can't define a kernel", e);
    }
  }
}
