package dev.reprise.cluster.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import dev.reprise.api.connect.CursorWriter;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.client.CursorSurvey;
import dev.reprise.client.EndpointSurvey;
import dev.reprise.client.InputBeginning;
import dev.reprise.client.MarkSurvey;
import dev.reprise.client.ZoneSurvey;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.send.SendConnector;
import dev.reprise.connect.send.SentCounts;
import dev.reprise.connect.sink.ConnectorSink;
import dev.reprise.connect.sink.LoadedSink;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.IgnoredFields;
import dev.reprise.engine.graph.PipelineChoice;
import dev.reprise.engine.graph.ZoneHistory;
import dev.reprise.protocol.access.Need;
import dev.reprise.protocol.access.Right;
import dev.reprise.runtime.planning.Planner;
import dev.reprise.store.Json;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens sources and sinks outside any task: to publish, to settle, and to answer a client's {@link
 * EndpointSurvey} or {@link ZoneSurvey}.
 */
final class Endpoints {
  private static final int PATIENCE_SECONDS = 15;

  /** A survey runs the caller's code on the node, with the node's secrets. */
  static final Need NEED = new Need(Right.DEPLOY, null, "have a node open inputs and outputs");

  private final JarCache jars;
  private final SentCounts sent = new SentCounts();

  Endpoints(JarCache jars) {
    this.jars = jars;
  }

  private static Connectors connectors(LoanedCode loan, String pipeline) {
    return new Connectors(pipeline, PipelineChoice.loaderOf(loan.code.get()));
  }

  LoadedSink sink(Submission submission, String output, String url) throws IOException {
    var loan = new LoanedCode(jars, submission.code());
    try {
      var sending =
          new SendConnector(() -> Dataflow.of(loan.code.get(), submission.parameters()), sent);
      ClassLoader loader = PipelineChoice.loaderOf(loan.code.get());
      return new LoadedSink(
          new Connectors(submission.name(), loader, sending).sink(output, url), loan);
    } catch (Throwable e) {
      loan.close();
      throw e;
    }
  }

  CursorWriter cursorWriter(Submission submission, String input) throws IOException {
    String url = Objects.requireNonNull(submission.inputs().get(input));
    var loan = new LoanedCode(jars, submission.code());
    try {
      return new LoanedWriter(connectors(loan, submission.name()).cursorWriter(input, url), loan);
    } catch (Throwable e) {
      loan.close();
      throw e;
    }
  }

  /** Keeps a writer's code loaded until the writer is closed. */
  private record LoanedWriter(CursorWriter writer, LoanedCode loan) implements CursorWriter {
    @Override
    public void committed(Map<String, Cursor> cursors, Leadership leadership) throws IOException {
      writer.committed(cursors, leadership);
    }

    @Override
    public void settle(Map<String, Cursor> cursors, Leadership leadership) throws IOException {
      writer.settle(cursors, leadership);
    }

    @Override
    public void close() throws IOException {
      try (loan) {
        writer.close();
      }
    }
  }

  /** Each kind has a mark of its own, and the node's service takes only JSON and paths. */
  static boolean isSurvey(byte[] query) {
    return query.length > 0 && query[0] != '{' && query[0] != '/';
  }

  /** Answers a query if it is a survey, and returns whether it was. */
  boolean answer(byte[] query, OutputStream reply) throws IOException {
    EndpointSurvey survey = EndpointSurvey.in(query);
    if (survey != null) {
      reply.write(Json.bytes(answer(survey)));
    }
    ZoneSurvey zones = ZoneSurvey.in(query);
    if (zones != null) {
      reply.write(Json.bytes(answer(zones)));
    }
    MarkSurvey marks = MarkSurvey.in(query);
    if (marks != null) {
      reply.write(Json.bytes(new MarkSurvey.Answer(marks(marks))));
    }
    CursorSurvey cursors = CursorSurvey.in(query);
    if (cursors != null) {
      reply.write(Json.bytes(cursors.answer()));
    }
    InputBeginning beginning = InputBeginning.in(query);
    if (beginning != null) {
      try (var loan = new LoanedCode(jars, beginning.jar())) {
        reply.write(Json.bytes(beginning.answer(connectors(loan, beginning.pipeline()))));
      }
    }
    return survey != null || zones != null || cursors != null || marks != null || beginning != null;
  }

  List<Footprint> marks(MarkSurvey survey) throws IOException {
    try (var loan = new LoanedCode(jars, survey.jar());
        Sink sink = connectors(loan, survey.pipeline()).sink(survey.output(), survey.url())) {
      return ConnectorSink.footprints(sink.marks(), survey.family());
    }
  }

  private ZoneSurvey.Answer answer(ZoneSurvey survey) throws IOException {
    try {
      return new ZoneSurvey.Answer(
          inspect(
              survey.jar(), survey.parameters(), it -> ZoneHistory.zonesOf(it.plan(1, Map.of()))));
    } catch (IllegalArgumentException | ExecutionException | TimeoutException _) {
      // Code that can't be defined here cuts no windows, and must not stand in the way of its fix.
      return new ZoneSurvey.Answer(Map.of());
    }
  }

  Map<String, String> ignoredFields(Submission submission) throws IOException {
    try {
      return inspect(
          submission.code(), submission.parameters(), it -> IgnoredFields.hiddenIn(it.stages()));
    } catch (IllegalArgumentException | ExecutionException | TimeoutException e) {
      String doubt = "They may have a hidden field, as their code can't be defined: " + e;
      return submission.outputs().keySet().stream().collect(toMap(it -> it, _ -> doubt));
    }
  }

  /** Whether a script's messages to an output replace those of their keys, if its code says. */
  Optional<Boolean> scriptUpserts(Submission submission, String output) throws IOException {
    try {
      return inspect(submission.code(), submission.parameters(), it -> it.upserts(output));
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("its code can't be defined: " + e);
    }
  }

  private <T> T inspect(
      StoredObject jar, Map<String, String> parameters, Function<Dataflow, T> look)
      throws IOException, ExecutionException, TimeoutException {
    try (var loan = new LoanedCode(jars, jar)) {
      var result = new FutureTask<>(() -> look.apply(Dataflow.of(loan.code.get(), parameters)));
      Thread.ofPlatform().daemon().name("code survey").start(result);
      try {
        return result.get(PATIENCE_SECONDS, SECONDS);
      } finally {
        result.cancel(true);
      }
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    }
  }

  private EndpointSurvey.Answer answer(EndpointSurvey survey) {
    try (var loan = new LoanedCode(jars, survey.jar())) {
      Connectors connectors = connectors(loan, survey.pipeline());
      if (survey.input()) {
        return new EndpointSurvey.Answer(
            Planner.partitions(connectors, survey.name(), survey.url(), survey.awaited()),
            null,
            null,
            null);
      }
      try (Sink sink = connectors.sink(survey.name(), survey.url())) {
        if (survey.repair() != null) {
          return new EndpointSurvey.Answer(
              List.of(), null, null, null, answer(survey.repair(), sink, survey.rows()));
        }
        String limits = ConnectorSink.check(sink, survey.url(), survey.rows(), survey.level());
        if (OutputUrl.parse(survey.url()).atOnce()) {
          sink.writer();
        }
        return new EndpointSurvey.Answer(
            List.of(), limits, null, ConnectorSink.tenancy(sink, survey.rows()));
      }
    } catch (IOException | IllegalArgumentException e) {
      return new EndpointSurvey.Answer(
          List.of(), null, e.getMessage() == null ? e.toString() : e.getMessage(), null);
    }
  }

  private static EndpointSurvey.ForRepair answer(
      EndpointSurvey.OfRepair asked, Sink sink, @Nullable OutputRows rows) throws IOException {
    return new EndpointSurvey.ForRepair(
        sink.keysReplace(),
        asked.ofWriters() && sink.hasOtherWriters(asked.publisher()),
        asked.epoch() == 0 ? null : sink.rowsSetAside(asked.publisher(), asked.epoch()),
        asked.keys() == null || rows == null
            ? null
            : ConnectorSink.keyHashes(sink, rows, asked.keys()));
  }
}
