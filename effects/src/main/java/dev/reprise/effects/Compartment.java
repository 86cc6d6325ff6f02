package dev.reprise.effects;

import static java.lang.invoke.MethodType.methodType;

import dev.reprise.store.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.lang.invoke.MethodHandles.Lookup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Driver;
import java.sql.DriverManager;
import java.util.Objects;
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
 * properties, a temporary folder, JDBC drivers, defaults, security providers and MBeans. So its
 * code finds the same wherever it runs, and whatever ran there before.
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

  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** Whether it is on a node. */
  public volatile boolean hasNeighbours;

  volatile boolean confined;
  final OwnFiles files = new OwnFiles();
  volatile boolean mayRead;
  volatile Confined.@Nullable Policy policy;

  public final OwnThreads threads = new OwnThreads();
  public final Residue residue = new Residue();
  final OwnDefaults defaults = new OwnDefaults();
  final OwnSettings settings = new OwnSettings();
  final OwnProviders providers = new OwnProviders();
  final OwnNetwork network = new OwnNetwork(this);
  private @Nullable OwnBeans beans;

  private volatile Properties properties = jdksProperties();
  private final Set<String> hidden = ConcurrentHashMap.newKeySet();
  private final Set<String> missed = ConcurrentHashMap.newKeySet();
  private @Nullable Path folder;
  private boolean closed;
  private volatile boolean driversLoaded;

  /** {@link DriverManager} shows a driver only to callers from the driver's own loader. */
  private volatile @Nullable Lookup driverOwner;

  private volatile @Nullable String refused;

  private static Properties jdksProperties() {
    var properties = new Properties();
    for (String name : System.getProperties().stringPropertyNames()) {
      if (isJdks(name)) {
        properties.setProperty(name, System.getProperty(name, ""));
      }
    }
    return properties;
  }

  /**
   * That of the code which this thread is running. A pool of the JDK's has no pipeline's loader.
   */
  static @Nullable Compartment calling() {
    return callingLoader() instanceof Owner owner ? owner.compartment() : null;
  }

  static @Nullable ClassLoader callingLoader() {
    ClassLoader context = Thread.currentThread().getContextClassLoader();
    if (context instanceof Owner) {
      return context;
    }
    return STACK
        .walk(frames ->
            frames
                .map(frame -> frame.getDeclaringClass().getClassLoader())
                .filter(Owner.class::isInstance)
                .findFirst())
        .orElse(null);
  }

  /** That of code which is about to use it, and so may leave something in it. */
  static Compartment of(Lookup caller) {
    Compartment own = holding(caller);
    own.residue.assume();
    return own;
  }

  /** The same, for a use that leaves nothing. */
  static Compartment holding(Lookup caller) {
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

  /** A null value clears it. */
  @Nullable String set(String name, @Nullable String value) {
    String before = get(name);
    properties.compute(name, (_, _) -> value);
    if (!Objects.equals(before, value) && !network.follows(name) && isJdks(name)) {
      warnOfHidden("property " + name);
    }
    return before;
  }

  synchronized void replaceProperties(@Nullable Properties all) {
    properties = all == null ? jdksProperties() : all;
    if (all == null && folder != null) {
      properties.setProperty(TEMPORARY, folder.toString());
    }
  }

  /** Says once that a setting is the pipeline's own, so that the JDK's classes won't find it. */
  void warnOfHidden(String setting) {
    if (hidden.add(setting)) {
      LOG.warn(
          "A pipeline set its {}, which holds for its own classes but not inside the JDK", setting);
    }
  }

  synchronized OwnBeans beans() {
    if (beans == null) {
      beans = new OwnBeans();
      if (closed) {
        beans.close();
      }
    }
    return beans;
  }

  /** A replay draws production's random names, so in a shared folder it would find its files. */
  private synchronized void makeFolder() {
    if (folder == null && !closed) {
      try {
        folder = Files.createTempDirectory("reprise-pipeline-");
        files.add(folder);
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
    settings.removeHandlers();
    if (beans != null) {
      beans.close();
    }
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
