package dev.reprise.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.CursorWriter;
import dev.reprise.api.connect.FileFormat;
import dev.reprise.api.connect.InputRules;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import dev.reprise.connect.rolling.RollingConnector;
import dev.reprise.connect.rolling.RollingOptions;
import dev.reprise.connect.send.SendConnector;
import dev.reprise.connect.source.FolderSource;
import dev.reprise.effects.TableClient;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.host.Secrets;
import dev.reprise.store.Stores;
import dev.reprise.store.Url;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Opens one pipeline's sources and sinks by URL. */
public final class Connectors {
  private static final List<String> FOLDER_SCHEMES = List.of("file", "s3");

  private final String pipeline;
  private final ClassLoader code;
  private final SendConnector sending;

  /** {@code code} loaded the pipeline, whose own connectors come before Reprise's. */
  public Connectors(String pipeline, ClassLoader code) {
    this(pipeline, code, SendConnector.WITHOUT_CODE);
  }

  /** For publishing, which may need the clients that the pipeline gave {@code sendTo}. */
  public Connectors(String pipeline, ClassLoader code, SendConnector sending) {
    this.pipeline = pipeline;
    this.code = code;
    this.sending = sending;
  }

  /** For what needs none of the pipeline's own connectors. */
  public Connectors(String pipeline) {
    this(pipeline, Connectors.class.getClassLoader());
  }

  /** Whether the URL is a path or another kind of store, which needs no connector. */
  public static boolean isFolder(String url) {
    Url parts = Url.parse(url);
    return parts == null || FOLDER_SCHEMES.contains(parts.scheme());
  }

  /** The rules of a folder or an installed connector. */
  public static InputRules inputRules(String url) {
    if (isFolder(url)) {
      return new FolderInputRules();
    }
    Connector found = installed(url);
    return found == null ? InputRules.USUAL : found.inputRules();
  }

  /** As {@link Connector#leftBehind}. */
  public Optional<String> leftBehind(String input, String url) {
    Connector found = isFolder(url) ? null : installed(url);
    return found == null ? Optional.empty() : found.leftBehind(written(input, url));
  }

  /**
   * As {@link Connector#checkCursors}, or with {@code planned} as {@link Connector#checkNoneLost}.
   */
  public void checkCursors(
      String input,
      String url,
      Map<String, Source.Cursor> cursors,
      @Nullable List<Source.Partition> planned)
      throws IOException {
    Connector found = installed(url);
    if (found != null) {
      Address address = address(input, InputUrl.parse(url).url());
      new ConnectorGuard(found)
          .call(() -> {
            if (planned != null) {
              found.checkNoneLost(address, planned, cursors);
            } else {
              found.checkCursors(address, cursors);
            }
            return true;
          });
    }
  }

  /** As {@link Connector#discard}. */
  public boolean discard(String input, String url) throws IOException {
    Connector connector = connector(url);
    Address address = address(input, InputUrl.parse(url).url());
    return new ConnectorGuard(connector).call(() -> connector.discard(address));
  }

  /** As {@link Connector#release}. */
  public boolean release(String input, String url, Map<String, Source.Cursor> cursors)
      throws IOException {
    Connector connector = connector(url);
    Address address = address(input, InputUrl.parse(url).url());
    return new ConnectorGuard(connector).call(() -> connector.release(address, cursors));
  }

  /** An input as {@link InputRules} are given it, with its secrets unresolved. */
  public Address written(String input, String url) {
    return isFolder(url)
        ? new Address(url, Map.of(), pipeline, input)
        : unresolved(input, InputUrl.parse(url).url());
  }

  private static @Nullable Connector installed(String url) {
    try {
      return Plugins.installed()
          .find(
              Connector.class,
              Connectors.class.getClassLoader(),
              it -> url.startsWith(it.scheme() + ":"));
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Opens a source to plan it. */
  public Source source(String name, String url) throws IOException {
    return source(name, url, null);
  }

  public Source source(String name, String url, @Nullable Encoding encoding) throws IOException {
    Source source = open(name, url, encoding);
    try (InputStream columns = code.getResourceAsStream(Source.COLUMNS_IN_JAR + name)) {
      if (columns != null) {
        source.expect(List.of(new String(columns.readAllBytes(), UTF_8).split("\0", 0)));
      }
    }
    return source;
  }

  private Source open(String name, String url, @Nullable Encoding encoding) throws IOException {
    if (isFolder(url)) {
      FolderUrl folder = FolderUrl.parse(url);
      return new FolderSource(
              Stores.open(folder.folder()),
              folder.follow(),
              FolderUrl.lost(url),
              FolderUrl.files(url),
              encoding,
              FolderUrl.choices(url, this::format))
          .declared(FolderUrl.answers(url).feed());
    }
    Connector connector = connector(url);
    Address address = address(name, InputUrl.parse(url).url());
    var guard = new ConnectorGuard(connector);
    return guard.around(guard.call(() -> connector.source(address)));
  }

  /** Opens the cursor writer of an input that is not a folder. */
  public CursorWriter cursorWriter(String name, String url) throws IOException {
    Connector connector = connector(url);
    Address address = address(name, InputUrl.parse(url).url());
    var guard = new ConnectorGuard(connector);
    return guard.around(guard.call(() -> connector.cursorWriter(address)));
  }

  /** Whether its records go to a client of {@code sendTo}. A connector may have that scheme too. */
  public boolean isForSendTo(String url) throws IOException {
    return SendConnector.handles(url) && connector(url) instanceof SendConnector;
  }

  /** Opens a sink that is not a folder. */
  public Sink sink(String name, String url) throws IOException {
    Connector connector = connector(url);
    Address address = address(name, OutputUrl.parse(url).url());
    var guard = new ConnectorGuard(connector);
    return guard.around(guard.call(() -> connector.sink(address)));
  }

  /** Opens a table for a lookup, whose questions and rows are of these classes. */
  public TableClient.Table table(String name, String url, Class<?> questionType, Class<?> rowType)
      throws IOException {
    Connector connector = connector(url);
    Address address = address(name, url);
    StagedRows questions = LookupTable.rowsOf(questionType);
    RowSchema answers = LookupTable.rowsOf(rowType).schema();
    var guard = new ConnectorGuard(connector);
    return new LookupTable(
        guard.around(guard.call(() -> connector.finder(address, questions.schema(), answers))),
        questions);
  }

  private Connector connector(String url) throws IOException {
    String scheme = url.substring(0, url.indexOf(':'));
    if (RollingOptions.isScheme(scheme)) {
      return new RollingConnector(scheme, this::format);
    }
    Connector found =
        Plugins.installed().find(Connector.class, code, it -> it.scheme().equals(scheme));
    if (found != null) {
      return found;
    } else if (SendConnector.handles(url)) {
      return sending;
    }
    throw new IllegalArgumentException(
        "can't open %s:// URLs; give a path, s3://BUCKET/PREFIX or kafka://HOST:PORT/TOPIC, install its plug-in on every node, or name a connector in the jar's META-INF/services/%s"
            .formatted(scheme, Connector.class.getName()));
  }

  private FileFormat format(String name) throws IOException {
    FileFormat found =
        Plugins.installed().find(FileFormat.class, code, it -> it.name().equals(name));
    if (found == null) {
      throw new IOException(
          "format=%s is not installed on this node; give parquet, or install its plug-in"
              .formatted(name));
    }
    return new ConnectorGuard(found).around(found);
  }

  /** Secrets go in last, so that no character of theirs is taken for part of the URL's syntax. */
  private Address address(String name, String url) throws IOException {
    Address written = unresolved(name, url);
    Map<String, String> options = new LinkedHashMap<>();
    for (var option : written.options().entrySet()) {
      String value = option.getValue();
      boolean jaas = option.getKey().endsWith("jaas.config");
      options.put(option.getKey(), jaas ? Secrets.resolveInQuotes(value) : Secrets.resolve(value));
    }
    return new Address(Secrets.resolve(written.place()), options, pipeline, name);
  }

  private Address unresolved(String name, String url) {
    return new Address(parsed(url).place(), optionsOf(url), pipeline, name);
  }

  private static Url parsed(String url) {
    Url parts = Url.parse(url);
    if (parts == null) {
      throw new IllegalArgumentException(url + " is not a URL");
    }
    return parts;
  }

  /** The options of a connector's URL, with their secrets unresolved. */
  public static Map<String, String> optionsOf(String url) {
    Url parts = parsed(url);
    Map<String, String> options = new LinkedHashMap<>();
    for (String option : parts.query() == null ? new String[0] : parts.query().split("&", 0)) {
      String[] pair = option.split("=", 2);
      if (pair.length < 2) {
        throw new IllegalArgumentException("the option '" + option + "' needs a value");
      }
      options.put(pair[0], URLDecoder.decode(pair[1].replace("+", "%2B"), UTF_8));
    }
    return options;
  }
}
