package dev.reprise.effects.code;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.effects.Compartment;
import dev.reprise.effects.Confined;
import dev.reprise.effects.Redirected;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Loads a pipeline's classes and libraries with the {@link Redirects} applied. They see the JDK and
 * the API, but none of Reprise's other classes or libraries.
 */
public class RedirectingLoader extends URLClassLoader implements Compartment.Owner {
  static {
    registerAsParallelCapable();
  }

  private static final byte[] OWN_POLL = ownPoll();

  /** Decoded collections consist of these, so Java's serialization must find them by name. */
  private static final Set<String> DECODED_COLLECTIONS =
      Set.of(
          "dev.reprise.data.codec.DecodedList",
          "dev.reprise.types.KeyOrder",
          "dev.reprise.types.MapInKeyOrder",
          "dev.reprise.types.MapInKeyOrder$Mapping");

  private final Compartment compartment = new Compartment();

  @SuppressWarnings("this-escape") // It reads nothing until classes have been loaded.
  private final ReuseCheck reuse = new ReuseCheck(this);

  private final OpenJars open;
  private volatile boolean confined;
  private volatile boolean inspected;
  private final Set<String> inspectedClasses = ConcurrentHashMap.newKeySet();

  /** If {@code confined}, the classes can change nothing outside the process. */
  public RedirectingLoader(boolean confined, URL... jars) {
    super("pipeline", jars, new ApiOnly());
    open = new OpenJars(jars);
    this.confined = Confined.confine(compartment, confined);
  }

  private static byte[] ownPoll() {
    try (InputStream in = OwnPoll.class.getResourceAsStream("OwnPoll.class")) {
      return Objects.requireNonNull(in).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Compartment compartment() {
    return compartment;
  }

  /** Has the lambdas of the classes that it loads from now on tell which methods they call. */
  public void beginInspection() {
    inspected = true;
  }

  /** The names of the classes that it has loaded since then. */
  public Set<String> inspectedClasses() {
    return Set.copyOf(inspectedClasses);
  }

  /** Lets its classes, loaded or not, do all that unconfined ones may. */
  public void endConfinement() {
    confined = false;
    Confined.release(compartment);
  }

  /** Whether nothing could tell a node's classes from fresh ones. None of them may be running. */
  public boolean isAsNew() {
    return compartment.hasNeighbours
        && compartment.refused() == null
        && compartment.residue.isNone()
        && reuse.passes();
  }

  @Override
  public void close() throws IOException {
    try (open) {
      compartment.close();
    } finally {
      super.close();
    }
  }

  /** Whether a pipeline gets this class from Reprise, whatever its jar holds. */
  static boolean isShared(String name) {
    return name.startsWith("dev.reprise.api.")
        || name.startsWith("org.jspecify.annotations.")
        || (name.startsWith(Redirected.class.getPackageName() + ".")
            && !name.startsWith(RedirectingLoader.class.getPackageName() + "."))
        || DECODED_COLLECTIONS.contains(name);
  }

  @Override
  public @Nullable URL findResource(String name) {
    URL found = super.findResource(name);
    return found == null ? null : open.tieIfLost(found);
  }

  @Override
  public Enumeration<URL> findResources(String name) throws IOException {
    return Collections.enumeration(
        Collections.list(super.findResources(name)).stream().map(open::tieIfLost).toList());
  }

  /** The JDK's loaders share one open copy of a jar, which the first to be closed closes. */
  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    URL url = getResource(name);
    if (url == null) {
      return null;
    }
    try {
      URLConnection connection = open.tie(url).openConnection();
      connection.setUseCaches(false);
      return connection.getInputStream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (inspected) {
      inspectedClasses.add(name);
    }
    if (name.equals(OwnPoll.class.getName())) {
      return defineClass(name, OWN_POLL, 0, OWN_POLL.length);
    }
    String path = name.replace('.', '/') + ".class";
    URL url = findResource(path);
    if (url == null) {
      throw new ClassNotFoundException(name);
    }
    try {
      URLConnection connection = open.tie(url).openConnection();
      connection.setUseCaches(false); // A cached jar would stay open for good.
      try (InputStream in = connection.getInputStream()) {
        byte[] bytes = rewrite(name, in.readAllBytes());
        URL origin;
        if (connection instanceof JarURLConnection jar) {
          origin = jar.getJarFileURL();
          describePackage(name, jar, origin);
        } else {
          origin = URI.create(url.toString().replace(path, "")).toURL();
        }
        var source = new CodeSource(origin, (CodeSigner[]) null);
        reuse.loaded(name);
        return defineClass(name, bytes, 0, bytes.length, source);
      }
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] rewrite(String name, byte[] bytes) {
    try {
      byte[] named = InheritedCalls.resolve(OldScripts.mend(name, bytes), this);
      named = inspected ? TellingLambdas.makeIn(named) : named;
      // Confinement judges the calls as they were written, before any is redirected.
      byte[] redirected = Rewriter.rewrite(confined ? Confinement.addTo(named) : named);
      return MethodBodies.mendStackMaps(Initializers.enclose(Polls.addTo(redirected)), this);
    } catch (IllegalArgumentException e) {
      throw new LinkageError("can't read the class " + name + ": " + e.getMessage(), e);
    }
  }

  private synchronized void describePackage(String className, JarURLConnection jar, URL origin)
      throws IOException {
    String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
    @Nullable Manifest manifest = getDefinedPackage(name) == null ? jar.getManifest() : null;
    if (manifest != null) {
      definePackage(name, manifest, origin);
    }
  }

  private static final class ApiOnly extends ClassLoader {
    ApiOnly() {
      super("api", ClassLoader.getPlatformClassLoader());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      if (isShared(name)) {
        return PipelineDefinition.class.getClassLoader().loadClass(name);
      }
      throw new ClassNotFoundException(name);
    }
  }
}
