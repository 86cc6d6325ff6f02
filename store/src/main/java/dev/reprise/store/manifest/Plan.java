package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline's graph and schemas, which make its stored data readable without its classes.
 *
 * <p>Tasks are numbered from 0, operator by operator. A task writes to <em>routes</em>, numbered
 * from 0, port by port: one for a sink, and one for each task of a consuming operator. A task reads
 * from <em>channels</em>, numbered from 0 in the order of {@link #channels}.
 *
 * @param operators each comes after those that feed it
 * @param scriptVersion a script's plan version, unless that is the first
 */
public record Plan(
    int keyGroups,
    List<Operator> operators,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer scriptVersion) {
  /** A key group times a parallelism must fit an int. */
  private static final int MAX_KEY_GROUPS = 1 << 15;

  private static final int MAX_PARALLELISM = 4096;

  /** A log's trace has 15 bits for the number of a route. */
  private static final int MAX_ROUTES = 1 << 15;

  public Plan(int keyGroups, List<Operator> operators) {
    this(keyGroups, operators, null);
  }

  public enum Kind {
    SOURCE,
    PROCESS,
    WINDOW,
    SESSION,
    JOIN,
    /** Keeps a table, and sends each change to every task of its consumers. */
    BROADCAST
  }

  /**
   * A named stage. Schemas are Avro's, as JSON; a source has no key or state.
   *
   * @param partitions a source's input; partition {@code p} belongs to task {@code p % parallelism}
   * @param encoding a source's, unless it reads JSON
   * @param rules the version of the rules of the release that planned it, by which an upgrade to it
   *     rewrites state; 0 up to release 0.3.0
   * @param unsigned where its schemas have Protobuf's unsigned numbers, if anywhere: each is a
   *     record's full name, a dot and a field, with {@code .key} after that for a map's keys
   */
  public record Operator(
      String name,
      Kind kind,
      int parallelism,
      String inputSchema,
      @Nullable String keySchema,
      @Nullable String stateSchema,
      List<Port> ports,
      List<Partition> partitions,
      @Nullable Encoding encoding,
      int rules,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> unsigned) {
    public Operator(
        String name,
        Kind kind,
        int parallelism,
        String inputSchema,
        @Nullable String keySchema,
        @Nullable String stateSchema,
        List<Port> ports,
        List<Partition> partitions,
        @Nullable Encoding encoding,
        int rules) {
      this(
          name,
          kind,
          parallelism,
          inputSchema,
          keySchema,
          stateSchema,
          ports,
          partitions,
          encoding,
          rules,
          null);
    }

    public Operator(
        String name,
        Kind kind,
        int parallelism,
        String inputSchema,
        @Nullable String keySchema,
        @Nullable String stateSchema,
        List<Port> ports,
        List<Partition> partitions) {
      this(
          name, kind, parallelism, inputSchema, keySchema, stateSchema, ports, partitions, null, 0);
    }

    private Operator with(int tasks, List<Port> itsPorts, List<Partition> itsPartitions) {
      return new Operator(
          name,
          kind,
          tasks,
          inputSchema,
          keySchema,
          stateSchema,
          itsPorts,
          itsPartitions,
          encoding,
          rules,
          unsigned);
    }
  }

  /**
   * Where records leave an operator: for the output {@code target}, or the operator of that name.
   *
   * @param encoding an output's, unless it is JSON
   * @param keyed whether its records may have keys; false if a release before 0.7.0 planned it
   * @param enveloped whether its records have keys or tombstones that files in that encoding lack
   * @param rows an output's, if its records are rows and a release after 0.4.0 planned it
   * @param limits what an output's sink said that it can write, as JSON, if it can't write all
   * @param tenancy null unless an output's sink could tell, at feature level 6 or later
   */
  public record Port(
      boolean sink,
      String target,
      @Nullable Encoding encoding,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keyed,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean enveloped,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable OutputRows rows,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String limits,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Tenancy tenancy) {
    public Port(boolean sink, String target) {
      this(sink, target, null, false, false, null, null, null);
    }
  }

  /** Whether all that an output's place holds is the pipeline's own. */
  public enum Tenancy {
    /** It was empty when the pipeline came to it. */
    SOLE,
    SHARED_RECORDS,

    /** Its rows have columns that the output does not write. */
    SHARED_ROWS;
  }

  /**
   * One partition of a source, as it was when the pipeline was submitted.
   *
   * @param length where a bounded source stops: a file's length, or an offset
   * @param start with {@code note}, the cursor at which reading starts
   */
  public record Partition(String name, long length, long start, @Nullable String note) {
    /** One that is read from its beginning. */
    public Partition(String name, long length) {
      this(name, length, 0, null);
    }
  }

  /** One parallel instance of an operator. */
  public record Task(int id, Operator operator, int index) {
    @Override
    public String toString() {
      return operator.name() + "[" + index + "]";
    }
  }

  /** One way out of a task; {@code consumer} is null for a sink. */
  public record Route(int port, String target, @Nullable Task consumer, int channel) {}

  /** One way into a task, and the route that its producer knows it by. */
  public record Channel(Task producer, int route) {}

  public Operator operator(String name) {
    return operators.stream()
        .filter(operator -> operator.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "no operator is called '%s'; the pipeline has %s"
                    .formatted(name, operators.stream().map(Operator::name).toList())));
  }

  /** Whether any input or output has keys whose schema is in a registry. */
  public boolean hasRegistryKeys() {
    return operators.stream()
        .flatMap(it -> Stream.concat(Stream.of(it.encoding), it.ports.stream().map(Port::encoding)))
        .anyMatch(it -> it instanceof Encoding.Registered registered && registered.key() != null);
  }

  public boolean isSource(String name) {
    return operators.stream().anyMatch(it -> it.name.equals(name) && it.kind == Kind.SOURCE);
  }

  /** An output's rows, or null unless all that write to it give it the same. */
  public @Nullable OutputRows rowsOf(String output) {
    Set<@Nullable OutputRows> found = new HashSet<>();
    operators.stream()
        .flatMap(it -> it.ports.stream())
        .filter(port -> port.sink && port.target.equals(output))
        .forEach(port -> found.add(port.rows));
    return found.size() == 1 ? found.iterator().next() : null;
  }

  /** The ports that lead to an output. */
  public Stream<Port> portsTo(String output) {
    return operators.stream()
        .flatMap(it -> it.ports.stream())
        .filter(port -> port.sink && port.target.equals(output));
  }

  /** An output's {@link Port#limits}. */
  public @Nullable String limitsOf(String output) {
    return portsTo(output).findFirst().map(Port::limits).orElse(null);
  }

  /** An output's {@link Port#tenancy}. */
  public @Nullable Tenancy tenancyOf(String output) {
    return portsTo(output).findFirst().map(Port::tenancy).orElse(null);
  }

  /** The same graph, with these outputs' {@link Port#limits}. */
  public Plan withLimits(Map<String, String> byOutput) {
    return withSinks(it ->
        new Port(
            true,
            it.target,
            it.encoding,
            it.keyed,
            it.enveloped,
            it.rows,
            byOutput.get(it.target),
            it.tenancy));
  }

  /** The same graph, with each output's {@link Port#tenancy}. */
  public Plan withTenancies(Function<String, @Nullable Tenancy> byOutput) {
    return withSinks(it ->
        new Port(
            true,
            it.target,
            it.encoding,
            it.keyed,
            it.enveloped,
            it.rows,
            it.limits,
            byOutput.apply(it.target)));
  }

  /** The same graph, with each operator's {@link Operator#stateSchema}. */
  public Plan withStateSchemas(Function<Operator, @Nullable String> schemas) {
    return withOperators(
        operators.stream()
            .map(it ->
                new Operator(
                    it.name,
                    it.kind,
                    it.parallelism,
                    it.inputSchema,
                    it.keySchema,
                    schemas.apply(it),
                    it.ports,
                    it.partitions,
                    it.encoding,
                    it.rules,
                    it.unsigned))
            .toList());
  }

  /**
   * The same graph, with each schema of its keyed operators edited, given that schema in another
   * plan. An operator that the other lacks stays as it is.
   */
  public Plan withSchemasOf(Plan other, BinaryOperator<String> edit) {
    List<Operator> edited = new ArrayList<>(operators);
    for (Operator is : other.operators) {
      edited.replaceAll(it ->
          !it.name.equals(is.name) || it.kind == Kind.SOURCE || it.kind != is.kind
              ? it
              : new Operator(
                  it.name,
                  it.kind,
                  it.parallelism,
                  edit.apply(it.inputSchema, is.inputSchema),
                  edited(it.keySchema, is.keySchema, edit),
                  edited(it.stateSchema, is.stateSchema, edit),
                  it.ports,
                  it.partitions,
                  it.encoding,
                  it.rules,
                  it.unsigned));
    }
    return withOperators(List.copyOf(edited));
  }

  private static @Nullable String edited(
      @Nullable String own, @Nullable String other, BinaryOperator<String> edit) {
    return own == null || other == null ? own : edit.apply(own, other);
  }

  private Plan withOperators(List<Operator> others) {
    return new Plan(keyGroups, others, scriptVersion);
  }

  private Plan withSinks(UnaryOperator<Port> change) {
    return withOperators(
        operators.stream()
            .map(it ->
                it.with(
                    it.parallelism,
                    it.ports.stream().map(port -> port.sink ? change.apply(port) : port).toList(),
                    it.partitions))
            .toList());
  }

  /** The operators that send to this one. */
  public List<Operator> feeding(String name) {
    return operators.stream()
        .filter(it -> it.ports.stream().anyMatch(port -> feeds(port, name)))
        .toList();
  }

  /** The window whose hot keys an operator adds up, if that is what it does. */
  public @Nullable Operator spreadBy(Operator adder) {
    return adder.kind != Kind.WINDOW || !"\"bytes\"".equals(adder.keySchema)
        ? null
        : adder.ports.stream()
            .filter(it -> !it.sink() && adder.name.equals(it.target() + "-hot"))
            .map(it -> operator(it.target()))
            .findAny()
            .orElse(null);
  }

  /** The operators whose broadcast tables this one has a copy of. */
  public List<Operator> tablesReadBy(String name) {
    return feeding(name).stream().filter(it -> it.kind == Kind.BROADCAST).toList();
  }

  /** Why no pipeline can have this plan, or null. Its numbers decide what a reader allocates. */
  public @Nullable String flaw() {
    if (keyGroups < 1 || keyGroups > MAX_KEY_GROUPS) {
      return "a pipeline can't have " + keyGroups + " key groups";
    }
    if (operators.isEmpty()
        || operators.stream().anyMatch(it -> it.parallelism < 1 || it.parallelism > keyGroups)) {
      return "a pipeline needs an operator, and a parallelism from 1 to " + keyGroups;
    }
    return null;
  }

  /** The most tasks that each operator can have. */
  public int mostParallelism() {
    int most = Math.min(keyGroups, MAX_PARALLELISM);
    for (Operator operator : operators) {
      int sinks = (int) operator.ports.stream().filter(Port::sink).count();
      most = Math.min(most, (MAX_ROUTES - sinks) / Math.max(1, operator.ports.size() - sinks));
    }
    return most;
  }

  /** The same graph, with its keys divided as those of another plan's state are. */
  public Plan withKeyGroupsOf(Plan other) {
    return new Plan(other.keyGroups, operators, scriptVersion);
  }

  /** The same graph with this many tasks for each operator. */
  public Plan rescaled(int parallelism) {
    return reshaped(parallelism, Operator::partitions);
  }

  /** The same operators, with another parallelism and other partitions. */
  public Plan reshaped(int parallelism, Function<Operator, List<Partition>> partitions) {
    return withOperators(
        operators.stream()
            .map(it -> it.with(parallelism, it.ports, partitions.apply(it)))
            .toList());
  }

  /** Every task, in order of id. */
  public List<Task> tasks() {
    return operators.stream().flatMap(operator -> tasks(operator.name()).stream()).toList();
  }

  public List<Task> tasks(String name) {
    Operator operator = operator(name);
    int first =
        operators.stream()
            .takeWhile(other -> !other.name().equals(name))
            .mapToInt(Operator::parallelism)
            .sum();
    return IntStream.range(0, operator.parallelism())
        .mapToObj(index -> new Task(first + index, operator, index))
        .toList();
  }

  public List<Route> routes(Task producer) {
    List<Route> routes = new ArrayList<>();
    List<Port> ports = producer.operator().ports();
    for (int port = 0; port < ports.size(); port++) {
      String target = ports.get(port).target();
      if (ports.get(port).sink()) {
        routes.add(new Route(port, target, null, 0));
        continue;
      }
      int channel = firstChannel(producer.operator(), port) + producer.index();
      for (Task consumer : tasks(target)) {
        routes.add(new Route(port, target, consumer, channel));
      }
    }
    return routes;
  }

  public List<Channel> channels(Task consumer) {
    List<Channel> channels = new ArrayList<>();
    for (Operator operator : operators) {
      int firstRoute = 0;
      for (Port port : operator.ports()) {
        if (feeds(port, consumer.operator().name())) {
          for (Task producer : tasks(operator.name())) {
            channels.add(new Channel(producer, firstRoute + consumer.index()));
          }
        }
        firstRoute += port.sink() ? 1 : operator(port.target()).parallelism();
      }
    }
    return channels;
  }

  private int firstChannel(Operator producer, int producerPort) {
    String consumer = producer.ports().get(producerPort).target();
    int channel = 0;
    for (Operator operator : operators) {
      for (int port = 0; port < operator.ports().size(); port++) {
        if (port == producerPort && operator.name().equals(producer.name())) {
          return channel;
        }
        channel += feeds(operator.ports().get(port), consumer) ? operator.parallelism() : 0;
      }
    }
    throw new IllegalArgumentException(producer.name() + " is not in this plan");
  }

  private static boolean feeds(Port port, String operator) {
    return !port.sink() && port.target().equals(operator);
  }
}
