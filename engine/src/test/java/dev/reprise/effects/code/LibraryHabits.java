package dev.reprise.effects.code;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.io.File;
import java.io.FileWriter;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.DriverPropertyInfo;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.ServiceLoader;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.logging.FileHandler;
import java.util.logging.Logger;
import java.util.zip.ZipFile;

/** Does what libraries do, by name, so that a test can call it across class loaders. */
public final class LibraryHabits implements PipelineDefinition, BiFunction<String, String, Object> {
  public interface Greeter {}

  public static final class Hello implements Greeter {}

  private final long foundWhenMade = greeters();
  private long foundInDefine;

  private static final class Lazy {
    static final long FOUND = greeters();
    static final UUID ID = UUID.randomUUID();
    static final double SALT = Math.random();
    static final long SINCE = System.currentTimeMillis();
  }

  private static final class Broken {
    static final int NUMBER = Integer.parseInt(UUID.randomUUID().toString());
  }

  public static final class Database implements Driver {
    static {
      try {
        DriverManager.registerDriver(new Database());
      } catch (SQLException e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
    public Connection connect(String url, Properties info) {
      return null;
    }

    @Override
    public boolean acceptsURL(String url) {
      return url.startsWith("jdbc:own:");
    }

    @Override
    public DriverPropertyInfo[] getPropertyInfo(String url, Properties info) {
      return new DriverPropertyInfo[0];
    }

    @Override
    public int getMajorVersion() {
      return 1;
    }

    @Override
    public int getMinorVersion() {
      return 0;
    }

    @Override
    public boolean jdbcCompliant() {
      return false;
    }

    @Override
    public Logger getParentLogger() {
      return Logger.getGlobal();
    }
  }

  private static final class Ticket extends PrintWriter {
    Ticket(Path file) throws IOException {
      super(file.toFile(), UTF_8);
    }
  }

  private static long greeters() {
    return ServiceLoader.load(Greeter.class).stream().count();
  }

  @Override
  public void define(Pipeline pipeline) {
    foundInDefine = greeters();
    pipeline.read("in", Line.class).untimed().writeTo("out");
  }

  public record Line(String text) {}

  @Override
  public Object apply(String what, String with) {
    try {
      return run(what, with);
    } catch (Throwable e) { // As many libraries do.
      return e;
    }
  }

  private Object run(String what, String with) throws Throwable {
    return switch (what) {
      case "services" -> List.of(foundWhenMade, foundInDefine, Lazy.FOUND);
      case "constants" -> List.of(Lazy.SINCE, Lazy.ID, Lazy.SALT);
      case "broken" -> Broken.NUMBER;
      case "draw" -> List.of(UUID.randomUUID(), Math.random());
      case "get" ->
          Arrays.asList(
              System.getProperty(with),
              System.getProperties().get(with),
              Integer.getInteger(with),
              Long.getLong(with, -1));
      case "set" -> String.valueOf(System.setProperty(with, "7"));
      case "temporary" ->
          Files.writeString(Path.of(System.getProperty("java.io.tmpdir"), with), "loaded");
      case "driver" -> DriverManager.getDriver("jdbc:own:");
      case "drivers" -> DriverManager.drivers().filter(Database.class::isInstance).count();
      case "compute" ->
          String.class.getMethod("concat", String.class).invoke("a", with)
              + "%d".formatted(StringBuilder.class.getConstructor().newInstance().length());
      case "writer" -> new FileWriter(with, UTF_8);
      case "printer" -> new PrintWriter(with, UTF_8);
      case "filePrinter" -> new PrintWriter(Path.of(with).toFile(), UTF_8);
      case "fileStream" -> new PrintStream(Path.of(with).toFile(), UTF_8);
      case "formatter" -> new Formatter(Path.of(with).toFile(), UTF_8, Locale.ROOT);
      case "made" -> new Ticket(Path.of(with));
      case "zip" -> new ZipFile(Path.of(with).toFile(), ZipFile.OPEN_READ | ZipFile.OPEN_DELETE);
      case "crypto" -> KeyStore.getInstance(Path.of(with).toFile(), new char[0]);
      case "url" -> Path.of(with).toUri().toURL().openConnection(Proxy.NO_PROXY);
      case "files" -> Files.createFile(Path.of(with));
      case "log" -> new FileHandler(with);
      case "process" -> new ProcessBuilder("touch", with).start().waitFor();
      case "socket" -> new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
      case "reference" -> ((Predicate<File>) File::mkdir).test(Path.of(with).toFile());
      case "constructor" -> PrintWriter.class.getConstructor(String.class).newInstance(with);
      case "method" ->
          Runtime.class
              .getMethod("exec", String[].class)
              .invoke(Runtime.getRuntime(), (Object) new String[] {"touch", with});
      case "handle" ->
          MethodHandles.publicLookup()
              .findConstructor(FileWriter.class, MethodType.methodType(void.class, String.class))
              .invoke(with);
      default -> throw new IllegalArgumentException(what);
    };
  }
}
