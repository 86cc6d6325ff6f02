package dev.reprise.effects;

import java.lang.Thread.UncaughtExceptionHandler;
import java.lang.invoke.MethodHandles.Lookup;
import java.security.Security;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Handler;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What a pipeline has given the JDK's static setters, which its calls of their getters return. */
public final class OwnSettings {
  /** Each is one value for the whole JVM. */
  public enum Setting {
    IN,
    OUT,
    ERR,
    UNCAUGHT_HANDLER,
    LOGIN_TIMEOUT,
    LOG_WRITER,
    LOGINS,
    PROXY_SELECTOR,
    AUTHENTICATOR,
    FOLLOW_REDIRECTS,
    SSL_CONTEXT,
    SSL_SOCKET_FACTORY,
    HOSTNAME_VERIFIER
  }

  private static boolean dispatching;

  private final Map<String, Optional<Object>> values = new ConcurrentHashMap<>();
  private final Map<String, String> security = new ConcurrentHashMap<>();

  /** Each with its logger's name. */
  private final Map<Handler, String> handlers = Collections.synchronizedMap(new WeakHashMap<>());

  OwnSettings() {}

  boolean has(Setting setting) {
    return values.containsKey(setting.name());
  }

  <T> @Nullable T get(Setting setting, Class<T> type) {
    return values.getOrDefault(setting.name(), Optional.empty()).map(type::cast).orElse(null);
  }

  public static void keep(@Nullable Object value, String setting, Lookup caller) {
    Compartment.of(caller).settings.values.put(setting, Optional.ofNullable(value));
    if (setting.equals(Setting.UNCAUGHT_HANDLER.name())) {
      dispatchUncaught();
    }
  }

  public static void keep(int value, String setting, Lookup caller) {
    keep(Integer.valueOf(value), setting, caller);
  }

  public static void keep(boolean value, String setting, Lookup caller) {
    keep(Boolean.valueOf(value), setting, caller);
  }

  public static @Nullable Object kept(@Nullable Object jvms, String setting, Lookup caller) {
    Optional<Object> own = Compartment.of(caller).settings.values.get(setting);
    return own != null ? own.orElse(null) : jvms instanceof Dispatcher shared ? shared.jvms : jvms;
  }

  public static int kept(int jvms, String setting, Lookup caller) {
    return (Integer) Objects.requireNonNull(kept(Integer.valueOf(jvms), setting, caller));
  }

  public static boolean kept(boolean jvms, String setting, Lookup caller) {
    return (Boolean) Objects.requireNonNull(kept(Boolean.valueOf(jvms), setting, caller));
  }

  /**
   * For a setting that only the JDK reads. Libraries expect this exception of such a setter. Code
   * of an earlier release had its way, so away from a node the call is merely left out, unless it
   * comes in an event that was refused it.
   */
  public static void refuse(@Nullable Object value, String setter, Lookup caller) {
    if (value == null) {
      return;
    }
    Compartment compartment = Compartment.of(caller);
    Outside outside = Outside.current();
    if (compartment.hasNeighbours || (outside != null && outside.allowsOwnDefaults())) {
      throw new SecurityException(
          setter + " is not allowed, since other pipelines share this process");
    }
    LoggerFactory.getLogger(OwnSettings.class)
        .warn("The pipeline calls {}, which has no effect here and which a node refuses", setter);
  }

  /** Stands in for {@link Security#setProperty}. */
  public static void setProperty(String name, String value, Lookup caller) {
    Compartment compartment = Compartment.of(caller);
    compartment.settings.security.put(name, value);
    if (!value.equals(Security.getProperty(name))) {
      compartment.warnOfHidden("security property " + name);
    }
  }

  public static @Nullable String getProperty(String name, Lookup caller) {
    return Compartment.of(caller).settings.security.getOrDefault(name, Security.getProperty(name));
  }

  public static void addsHandler(Logger logger, @Nullable Handler handler, Lookup caller) {
    if (handler != null && logger.getName() != null) {
      Compartment.of(caller).settings.handlers.put(handler, logger.getName());
    }
  }

  /** A handler that stayed would run for the neighbours, and keep the classes in memory. */
  void removeHandlers() {
    handlers.forEach((handler, logger) -> Logger.getLogger(logger).removeHandler(handler));
  }

  private static synchronized void dispatchUncaught() {
    if (!dispatching) {
      dispatching = true;
      Thread.setDefaultUncaughtExceptionHandler(
          new Dispatcher(Thread.getDefaultUncaughtExceptionHandler()));
    }
  }

  /** Passes an exception to the handler of the pipeline whose thread it ended. */
  private record Dispatcher(@Nullable UncaughtExceptionHandler jvms)
      implements UncaughtExceptionHandler {
    @Override
    public void uncaughtException(Thread thread, Throwable thrown) {
      UncaughtExceptionHandler own =
          thread.getContextClassLoader() instanceof Compartment.Owner owner
              ? owner
                  .compartment()
                  .settings
                  .get(Setting.UNCAUGHT_HANDLER, UncaughtExceptionHandler.class)
              : null;
      UncaughtExceptionHandler handler = own == null ? jvms : own;
      if (handler != null) {
        handler.uncaughtException(thread, thrown);
      } else {
        System.err.print("Exception in thread \"" + thread.getName() + "\" ");
        thrown.printStackTrace(System.err);
      }
    }
  }
}
