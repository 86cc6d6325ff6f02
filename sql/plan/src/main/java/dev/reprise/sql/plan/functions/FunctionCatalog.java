package dev.reprise.sql.plan.functions;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.syntax.Statement;
import dev.reprise.sql.plan.types.SqlTypes;
import dev.reprise.sql.runtime.functions.Library;
import java.io.Closeable;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** The runtime's scalar functions and a script's own, by name in any case. */
public final class FunctionCatalog implements Closeable {
  private static final Map<String, List<Overload>> BUILT_IN =
      Library.CLASSES.stream()
          .flatMap(type -> Stream.of(type.getMethods()))
          .flatMap(method ->
              Stream.of(
                      method.getAnnotationsByType(
                          dev.reprise.sql.runtime.functions.SqlFunction.class))
                  .map(it -> Overload.parse(it.value(), method)))
          .sorted(Comparator.comparing(Overload::toString))
          .collect(Collectors.groupingBy(Overload::name));

  private final Map<String, SqlOperator> created = new HashMap<>();
  private final List<Path> jars = new ArrayList<>();
  private final JarLoader loader = new JarLoader();

  /** The best of the runtime's methods of this name for such arguments. */
  public static Optional<Overload.Fit> builtIn(String name, List<RelDataType> arguments) {
    return best(BUILT_IN.getOrDefault(name, List.of()), arguments);
  }

  /** The runtime's method that casts to this kind of type. */
  public static Optional<Overload.Fit> cast(RelDataType from, RelDataType to) {
    return best(
        BUILT_IN.getOrDefault("CAST", List.of()).stream()
            .filter(it -> it.result().equals(Overload.kind(to)))
            .toList(),
        List.of(from));
  }

  static Optional<Overload.Fit> best(List<Overload> overloads, List<RelDataType> arguments) {
    return overloads.stream()
        .flatMap(it -> Stream.ofNullable(it.fit(arguments)))
        .min(Comparator.comparingInt(Overload.Fit::cost));
  }

  /** Gives a call the type of the overload that fits it best, or refuses it. */
  static SqlReturnTypeInference resultOf(List<Overload> overloads) {
    return call -> {
      List<RelDataType> arguments = call.collectOperandTypes();
      return best(overloads, arguments)
          .orElseThrow(() ->
              new SqlRefused(
                  call instanceof SqlCallBinding written
                      ? Place.of(written.getCall())
                      : Place.UNKNOWN,
                  "%s does not take (%s); there is %s"
                      .formatted(
                          overloads.getFirst().name(),
                          arguments.stream().map(SqlTypes::text).collect(joining(", ")),
                          overloads.stream().map(Overload::toString).collect(joining(" and ")))))
          .result();
    };
  }

  static @Nullable SqlOperator builtInOperator(String name) {
    List<Overload> overloads = BUILT_IN.get(name);
    return overloads == null
        ? null
        : SqlBasicFunction.create(
            name,
            name.startsWith("TO_TIMESTAMP")
                ? resultOf(overloads).andThen(FunctionCatalog::withDigits)
                : resultOf(overloads),
            OperandTypes.VARIADIC);
  }

  /**
   * A timestamp has as many digits as a literal precision or pattern gives it, and at least three.
   */
  private static RelDataType withDigits(SqlOperatorBinding call, RelDataType type) {
    if (call.getOperandCount() < 2
        || !call.isOperandLiteral(1, false)
        || call.isOperandNull(1, false)) {
      return type;
    }
    long digits =
        SqlTypeUtil.isCharacter(call.getOperandType(1))
            ? requireNonNull(call.getOperandLiteralValue(1, String.class))
                .replaceAll("'[^']*'|[^S]", "")
                .length()
            : requireNonNull(call.getOperandLiteralValue(1, Long.class));
    return SqlTypes.nullable(
        SqlTypes.of(
            type.getSqlTypeName(), Math.clamp(digits, 3, SqlTypes.MAX_TIMESTAMP_PRECISION)));
  }

  @Nullable SqlOperator created(String name) {
    return created.get(name.toUpperCase(Locale.ROOT));
  }

  public Set<String> names() {
    Set<String> names = new TreeSet<>(BUILT_IN.keySet());
    names.addAll(created.keySet());
    return names;
  }

  /** The jars that the script has named. */
  public List<Path> jars() {
    return List.copyOf(jars);
  }

  public void addJar(String location) {
    Path jar = Path.of(location.replaceFirst("^file:(//)?", "")).toAbsolutePath();
    try (var _ = new ZipFile(jar.toFile())) {
      loader.add(jar.toUri().toURL());
      jars.add(jar);
    } catch (IOException e) {
      throw new SqlRefused(Place.UNKNOWN, location + " is not a jar on this machine", e);
    }
  }

  public void create(Statement.CreateFunction statement) {
    String name = statement.name().toUpperCase(Locale.ROOT);
    if (created.containsKey(name) && statement.ifAbsent()) {
      return;
    } else if (created.containsKey(name)) {
      throw new SqlRefused(
          statement.place(), "there already is a function called " + statement.name());
    }
    statement.jars().forEach(this::addJar);
    try {
      Class<?> type = Class.forName(statement.className(), false, loader);
      created.put(name, new UserFunctions(name, type).operator());
    } catch (ClassNotFoundException | NoClassDefFoundError e) {
      throw new SqlRefused(
          statement.place(),
          "can't find the class %s; name its jar with USING JAR or ADD JAR"
              .formatted(String.valueOf(e.getMessage()).replace('/', '.')),
          e);
    }
  }

  /** Returns whether there was such a function. */
  public boolean drop(String name) {
    return created.remove(name.toUpperCase(Locale.ROOT)) != null;
  }

  @Override
  public void close() throws IOException {
    loader.close();
  }

  private static final class JarLoader extends URLClassLoader {
    JarLoader() {
      super(new URL[0], Thread.currentThread().getContextClassLoader());
    }

    void add(URL jar) {
      addURL(jar);
    }
  }
}
