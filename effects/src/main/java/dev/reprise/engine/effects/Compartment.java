package dev.reprise.engine.effects;

import static java.lang.invoke.MethodType.methodType;

import dev.reprise.store.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.lang.invoke.MethodHandles.Lookup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Driver;
import java.sql.DriverManager;
import java.util.Properties;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the JDK keeps once for a process, kept once for each loaded copy of a pipeline: system
 * properties, a temporary folder and JDBC drivers. So its code finds the same wherever it runs, and
 * whatever ran there before.
 */
public final class Compartment implements Closeable {
  /** The loader of a pipeline's classes. */
  public interface Owner {
    Compartment compartment();
  }

  private static final Logger LOG = LoggerFactory.getLogger(Compartment.class);
  private static final String TEMPORARY = "java.io.tmpdir";
  private static final Pattern LAUNCHERS =
      Pattern.compile("(reprise|org\\.slf4j|sun\\.misc\\.unsafe)\\..*|sun\\.java\\.command");
  private static final Pattern JDKS =
      Pattern.compile(
          "(javax?|jdk|(com\\.)?sun|os|user|file|line|path|native|std(in|out|err)|https?|ftp)\\..*"
              + "|socks.*");

  private final Properties properties = new Properties();
  private final Set<String> missed = ConcurrentHashMap.newKeySet();
  private @Nullable Path folder;
  private boolean closed;
  private volatile boolean driversLoaded;

  /** {@link DriverManager} shows a driver only to callers from the driver's own loader. */
  private volatile @Nullable Lookup driverOwner;

  private volatile @Nullable String refused;

  public Compartment() {
    for (String name : System.getProperties().stringPropertyNames()) {
      if (isJdks(name)) {
        properties.setProperty(name, System.getProperty(name, ""));
      }
    }
  }

  static Compartment of(Lookup caller) {
    return ((Owner) caller.lookupClass().getClassLoader()).compartment();
  }

  private static boolean isJdks(String name) {
    return JDKS.matcher(name).matches() && !LAUNCHERS.matcher(name).matches();
  }

  Properties properties() {
    makeFolder();
    return properties;
  }

  @Nullable String get(String name) {
    String value = (name.equals(TEMPORARY) ? properties() : properties).getProperty(name);
    if (value == null
        && !name.isEmpty()
        && System.getProperty(name) != null
        && !LAUNCHERS.matcher(name).matches()
        && missed.add(name)) {
      LOG.warn("A pipeline does not see this JVM's property {}; pass it a parameter", name);
    }
    return value;
  }

  /** A null value clears it. The JDK reads its own properties, so those are set for it too. */
  @Nullable String set(String name, @Nullable String value) {
    String before = get(name);
    boolean shared = isJdks(name) && !name.equals(TEMPORARY);
    for (Properties each :
        shared
            ? new Properties[] {properties, System.getProperties()}
            : new Properties[] {properties}) {
      each.compute(name, (_, _) -> value);
    }
    return before;
  }

  /** A replay draws production's random names, so in a shared folder it would find its files. */
  private synchronized void makeFolder() {
    if (folder == null && !closed) {
      try {
        folder = Files.createTempDirectory("reprise-pipeline-");
        folder.toFile().deleteOnExit(); // A test's copy is never closed.
        properties.setProperty(TEMPORARY, folder.toString());
      } catch (IOException e) {
        LOG.debug("The pipeline can't write to the temporary folder either", e);
      }
    }
  }

  /** The JDK looks for drivers only once, and only in the jar of whoever asks first. */
  void loadDrivers(Lookup caller) {
    if (!driversLoaded) {
      ClassLoader loader = caller.lookupClass().getClassLoader();
      var drivers = ServiceLoader.load(Driver.class, loader).iterator();
      try {
        drivers.forEachRemaining(_ -> {}); // Each registers itself as its class is initialised.
      } catch (ServiceConfigurationError e) {
        LOG.warn("One of a pipeline's JDBC drivers can't be loaded: {}", e.toString());
      }
      driversLoaded = true;
    }
  }

  void registersDriver(Lookup caller) {
    driverOwner = caller;
  }

  void refuse(String call) {
    if (refused == null) {
      refused = call;
    }
  }

  /** The first call that confined code was kept from making, which it may have caught. */
  public @Nullable String refused() {
    return refused;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    Lookup owner = driverOwner;
    if (owner != null) {
      deregisterDrivers(owner);
    }
    if (folder != null) {
      FileTrees.delete(folder);
    }
  }

  /** A registered driver would keep all of the pipeline's classes in memory. */
  private static void deregisterDrivers(Lookup owner) {
    try {
      var list = owner.findStatic(DriverManager.class, "drivers", methodType(Stream.class));
      var deregister =
          owner.findStatic(
              DriverManager.class, "deregisterDriver", methodType(void.class, Driver.class));
      var _ = (Stream<?>) list.invoke(); // Listing can itself register a namesake of another's.
      for (Object driver : ((Stream<?>) list.invoke()).toList()) {
        if (owner.lookupClass().getClassLoader().equals(driver.getClass().getClassLoader())) {
          deregister.invoke(driver);
        }
      }
    } catch (Throwable e) {
      LOG.warn("Could not deregister a pipeline's JDBC drivers: {}", e.toString());
    }
  }
}
