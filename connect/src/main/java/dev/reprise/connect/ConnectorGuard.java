package dev.reprise.connect;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.CursorWriter;
import dev.reprise.api.connect.FileFormat;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.PreparingSink;
import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.RowFinder;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import dev.reprise.connect.rolling.FileSink;
import dev.reprise.host.Secrets;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;

/**
 * Stands around every call to a connector. Client libraries load classes through the thread, so it
 * has the connector's loader meanwhile; and they quote their settings, so failures are redacted.
 */
final class ConnectorGuard {
  private static final int MAX_CAUSES = 8;
  private static final Set<Class<?>> GUARDED_RESULTS =
      Set.of(Source.Reader.class, Source.Coordinator.class, Sink.Writer.class, Sink.Marks.class);

  private final ClassLoader loader;

  ConnectorGuard(Object connector) throws IOException {
    ClassLoader own = connector.getClass().getClassLoader();
    this.loader =
        own.equals(ConnectorGuard.class.getClassLoader())
            ? Plugins.installed().loginModules()
            : own;
  }

  Source around(Source source) {
    return around(Source.class, source);
  }

  FileFormat around(FileFormat format) {
    return around(FileFormat.class, format);
  }

  CursorWriter around(CursorWriter writer) {
    return around(CursorWriter.class, writer);
  }

  RowFinder around(RowFinder finder) {
    return around(RowFinder.class, finder);
  }

  Sink around(Sink sink) {
    if (sink instanceof FileSink) {
      return around(FileSink.class, sink);
    } else if (sink instanceof PreparingSink) {
      return around(PreparingSink.class, sink);
    } else if (sink instanceof BatchSink) {
      return around(BatchSink.class, sink);
    }
    return sink instanceof ParallelSink
        ? around(ParallelSink.class, sink)
        : around(Sink.class, sink);
  }

  private <T> T around(Class<T> type, Object target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            Sink.class.isAssignableFrom(type) && target instanceof ReadableSink
                ? new Class<?>[] {type, ReadableSink.class}
                : new Class<?>[] {type},
            (_, method, arguments) -> {
              Object result = call(() -> method.invoke(target, arguments));
              if (method.getName().equals("holdUp") && result instanceof Optional<?> said) {
                return said.map(it -> Secrets.redact(it.toString()));
              }
              Class<?> returned = method.getReturnType();
              return result != null && GUARDED_RESULTS.contains(returned)
                  ? around(returned, result)
                  : result;
            }));
  }

  <T> T call(Callable<T> work) throws IOException {
    Thread thread = Thread.currentThread();
    ClassLoader before = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      return work.call();
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable e) {
      Throwable thrown = e instanceof InvocationTargetException wrapper ? wrapper.getCause() : e;
      throw redacted(thrown == null ? e : thrown);
    } finally {
      thread.setContextClassLoader(before);
    }
  }

  /** Causes are folded into the message, since a log would print theirs as they are. */
  private static IOException redacted(Throwable thrown) {
    if (thrown instanceof BatchSink.KeysMerged signal) {
      return signal; // Its words are fixed, and its caller goes by its class.
    }
    var story = new StringJoiner(": ");
    int causes = 0;
    for (Throwable each = thrown; each != null && causes++ < MAX_CAUSES; each = each.getCause()) {
      String said =
          each.getMessage() == null || each instanceof Error ? each.toString() : each.getMessage();
      if (!story.toString().contains(said)) {
        story.add(said);
      }
    }
    String message = Secrets.redact(story.toString());
    if (thrown instanceof IllegalArgumentException) {
      throw new IllegalArgumentException(message);
    }
    var failure = new IOException(message);
    failure.setStackTrace(thrown.getStackTrace());
    return failure;
  }
}
