package dev.reprise.replay;

import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.engine.log.LogEntry;
import dev.reprise.engine.log.LogHeader;
import dev.reprise.engine.log.LogReader;
import dev.reprise.engine.log.StoredLog;
import dev.reprise.engine.record.Bytes;
import dev.reprise.engine.state.KeyedState;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.SourceTask;
import dev.reprise.engine.task.Task;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Run;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A prototype that replays one task from a capture made with {@code -Dreprise.record}. With {@code
 * order}, keyed logs hold each batch's channel and length, so every task upstream runs again to
 * make the bytes. With {@code offsets}, sources' logs too hold only lengths, and the input is read
 * again. Without either, it reads the task's own log. Each task's trace and trailer are checked.
 *
 * <p>Arguments: STORE PIPELINE JAR EPOCH OPERATOR TASK
 */
public final class Reexecution {
  private static final String MODE = System.getProperty("reprise.record", "");

  private final Capture capture;
  private final PipelineCode code;
  private final Scratch scratch;
  private final Plan.Task target;

  /** What each task that has run wrote on each route. */
  private final Map<Integer, List<ByteWriter>> written = new HashMap<>();

  private long bytesRead;
  private long events;

  private Reexecution(Capture capture, PipelineCode code, Scratch scratch, Plan.Task target) {
    this.capture = capture;
    this.code = code;
    this.scratch = scratch;
    this.target = target;
  }

  public static void main(String[] args) throws IOException {
    long start = System.nanoTime();
    try (Store store = Stores.open(args[0]);
        var code = PipelineCode.load(Path.of(args[2]));
        var scratch = new Scratch(store)) {
      Capture capture = Archive.open(store, args[1]).capture(Long.parseLong(args[3]), args[4]);
      Plan.Task target = capture.plan().tasks(args[4]).get(Integer.parseInt(args[5]));
      var replay = new Reexecution(capture, code, scratch, target);
      replay.run(target);
      System.out.printf(
          "identical task=%s its_events=%d tasks_run=%d events_run=%d bytes_read=%d seconds=%.2f%n",
          target,
          capture.closing(target).events(),
          replay.written.size(),
          replay.events,
          replay.bytesRead,
          (System.nanoTime() - start) / 1e9);
    }
  }

  private void run(Plan.Task self) throws IOException {
    Plan plan = capture.plan();
    List<ByteBuffer> channels = new ArrayList<>();
    for (Plan.Channel channel : MODE.isEmpty() ? List.<Plan.Channel>of() : plan.channels(self)) {
      if (!written.containsKey(channel.producer().id())) {
        run(channel.producer());
      }
      ByteWriter bytes =
          Objects.requireNonNull(written.get(channel.producer().id())).get(channel.route());
      channels.add(ByteBuffer.wrap(bytes.array(), 0, bytes.size()));
    }
    List<Run> runs = new ArrayList<>();
    for (Run run : capture.startingRuns(self)) {
      bytesRead += run.object().length();
      runs.add(scratch.download(run));
    }
    bytesRead += capture.log(self).rawBytes();
    var log = new LogReader(new StoredLog(capture.store(), capture.log(self)));
    LogHeader header = ((LogEntry.Header) Objects.requireNonNull(log.next())).header();
    var dataflow = Dataflow.of(code.get(), header.parameters());
    boolean source = self.operator().kind() == Plan.Kind.SOURCE;
    String url = capture.version().submission().inputs().get(header.operator());
    try (KeyedState state =
            scratch.state(
                plan.keyGroups(), capture.firstGroup(self), capture.lastGroup(self), runs);
        Store input = url == null ? null : Stores.open(url.split("\\?", -1)[0])) {
      Task task =
          source
              ? new SourceTask(dataflow, plan, header)
              : new KeyedTask(dataflow, plan, header, state);
      play(self, task, log, channels, input);
      List<ByteWriter> routes = new ArrayList<>();
      for (int route = 0; route < task.outbox().routes().size(); route++) {
        routes.add(task.outbox().buffer(route));
      }
      written.put(self.id(), routes);
      events += task.outbox().events();
    }
  }

  private void play(
      Plan.Task self, Task task, LogReader log, List<ByteBuffer> channels, @Nullable Store input)
      throws IOException {
    List<Plan.Route> routes = capture.plan().routes(self);
    int[] unwanted =
        IntStream.range(0, routes.size())
            .filter(route -> !feedsTarget(routes.get(route).consumer()))
            .toArray();
    for (LogEntry entry; (entry = log.next()) != null; ) {
      switch (entry) {
        case LogEntry.Input in when !MODE.isEmpty() -> {
          ByteBuffer channel = channels.get(in.channel());
          int from = channel.position();
          channel.position(from + length(in.records()));
          var records = new Bytes(channel.array(), from, channel.position());
          task.apply(
              new LogEntry.Input(in.channel(), in.channelWatermark(), in.watermark(), records));
        }
        case LogEntry.Lines in when MODE.equals("offsets") -> {
          byte[] lines = new byte[length(in.lines())];
          String file = self.operator().partitions().get(in.partition()).name();
          bytesRead +=
              Math.max(
                  0, Objects.requireNonNull(input).read(file, in.offset(), ByteBuffer.wrap(lines)));
          task.apply(
              new LogEntry.Lines(
                  in.partition(), in.offset(), in.firstLine(), in.last(), Bytes.of(lines)));
        }
        case LogEntry.Cause cause -> task.apply(cause);
        case LogEntry.Effects effects -> {
          ByteWriter trace = task.outbox().trace();
          Bytes was = effects.trace();
          check(
              self,
              Arrays.equals(trace.array(), 0, trace.size(), was.array(), was.from(), was.to()));
          trace.clear();
          for (int route : unwanted) {
            task.outbox().buffer(route).clear();
          }
        }
        case LogEntry.Trailer trailer -> check(self, trailer.equals(task.outbox().trailer()));
        default -> {}
      }
    }
  }

  private boolean feedsTarget(Plan.@Nullable Task task) {
    return task != null
        && (task.id() == target.id()
            || capture.plan().channels(target).stream()
                .anyMatch(channel -> channel.producer().id() == task.id()));
  }

  private static int length(Bytes varint) {
    return (int) new ByteReader().reset(varint.array(), varint.from(), varint.to()).readVarint();
  }

  private static void check(Plan.Task task, boolean same) throws IOException {
    if (!same) {
      throw new IOException(task + " diverged");
    }
  }
}
