package dev.reprise.effects;

import static java.lang.invoke.MethodType.methodType;

import dev.reprise.host.Threads;
import dev.reprise.host.Thrown;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MutableCallSite;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.Timer;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The threads, executors and timers that one copy of a pipeline has made. A node ends them with its
 * attempt, as the end of a process would, and throws them out of its code at their next {@link
 * Poll}. Other threads may still call that code, as a {@code Cleaner}'s does.
 */
public final class OwnThreads {
  /** Unwinds a thread that has outlived its pipeline's attempt. */
  static final class Ended extends Error {
    private static final long serialVersionUID = 1;

    Ended() {
      super("the attempt that this code belonged to has ended", null, false, false);
    }
  }

  /** Lasts while a client or a connector is being closed. */
  public interface Closing extends AutoCloseable {
    @Override
    void close();
  }

  /** The time in which the code can begin to close what it has open. */
  private static final Duration GRACE = Duration.ofSeconds(2);

  private static final int MOST_GRACES = 20;
  private static final ThreadFactory ENDERS = Threads.shared("reprise-end");

  private final MutableCallSite site = new MutableCallSite(Poll.CALL);
  private final Set<Reference<?>> made = ConcurrentHashMap.newKeySet();
  private final ReferenceQueue<Object> gone = new ReferenceQueue<>();

  /** Wrappers of executors that run on even when the wrapper has been collected. */
  private final Set<ExecutorService> held = ConcurrentHashMap.newKeySet();

  private final AtomicInteger closing = new AtomicInteger();

  /** The ids of its threads, once it has ended. */
  private volatile @Nullable Set<Long> ended;

  OwnThreads() {}

  /** What the code calls to poll. */
  public MethodHandle poller() {
    return site.dynamicInvoker();
  }

  public static void made(@Nullable Object threads, Lookup caller) {
    if (threads == null) { // A factory may decline.
      return;
    }
    OwnThreads own = Compartment.of(caller).threads;
    for (Reference<?> each; (each = own.gone.poll()) != null; ) {
      own.made.remove(each);
    }
    own.made.add(new WeakReference<>(threads, own.gone));
  }

  public static void madeWrapped(Object executor, Lookup caller) {
    OwnThreads own = Compartment.of(caller).threads;
    own.held.removeIf(ExecutorService::isTerminated);
    own.held.add((ExecutorService) executor);
    made(executor, caller);
  }

  /** Puts off the end of the pipeline whose loader this thread has, if any, for up to 40 s. */
  public static Closing closing() {
    if (Thread.currentThread().getContextClassLoader() instanceof Compartment.Owner owner) {
      AtomicInteger count = owner.compartment().threads.closing;
      count.incrementAndGet();
      return count::decrementAndGet;
    }
    return () -> {};
  }

  /** Code that left nothing running can be unloaded meanwhile. */
  public void endSoon() {
    var weakly = new WeakReference<>(this);
    AtomicInteger busy = closing;
    Runnable ending =
        () -> {
          for (int i = 0; i == 0 || (i < MOST_GRACES && busy.get() > 0); i++) {
            LockSupport.parkNanos(GRACE.toNanos());
          }
          OwnThreads own = weakly.get();
          if (own != null) {
            own.end();
          }
        };
    ENDERS.newThread(ending).start();
  }

  /** Does not wait, since an interrupt may have to. */
  public void endNow() {
    ENDERS.newThread(this::end).start();
  }

  private void end() {
    List<?> all = made.stream().map(Reference::get).filter(Objects::nonNull).toList();
    ended =
        all.stream()
            .filter(Thread.class::isInstance)
            .map(thread -> ((Thread) thread).threadId())
            .collect(Collectors.toSet());
    try {
      site.setTarget(MethodHandles.lookup().bind(this, "poll", methodType(void.class)));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("OwnThreads has lost its own method", e);
    }
    MutableCallSite.syncAll(new MutableCallSite[] {site});
    all.forEach(OwnThreads::stop);
    held.clear();
  }

  private static void stop(Object threads) {
    try {
      switch (threads) {
        case Thread thread -> {
          thread.interrupt();
          Runtime.getRuntime().removeShutdownHook(thread);
        }
        case Timer timer -> timer.cancel();
        default -> ((ExecutorService) threads).shutdownNow();
      }
    } catch (Throwable e) { // Any of these may be a subclass of the pipeline's.
      LoggerFactory.getLogger(OwnThreads.class)
          .debug("A pipeline's thread may not have ended: {}", Thrown.describe(e));
    }
  }

  void pollAndLook() {
    Poll.look();
    poll();
  }

  /** The same as a poll in the pipeline's code. */
  void poll() {
    Set<Long> own = ended;
    if (own != null) {
      Thread thread = Thread.currentThread();
      if (own.contains(thread.threadId())
          || thread instanceof ForkJoinWorkerThread
          || (thread.getContextClassLoader() instanceof Compartment.Owner owner
              && equals(owner.compartment().threads))) {
        throw new Ended();
      }
    }
    Poll.poll();
  }
}
