package dev.reprise.runtime.sink;

import dev.reprise.api.connect.Sink;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.format.Outgoing;
import dev.reprise.data.format.OutputFile;
import dev.reprise.store.Checked;
import dev.reprise.store.Content;
import dev.reprise.store.Damaged;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A committed part in the store, as a sink sees it.
 *
 * @param ids the start of each of its records' ids, which end in a count from {@code first}
 * @param buffers shared by the epoch's parts, which bounds the heap that publishing takes
 */
public record StagedOutput(
    Store store,
    StoredObject object,
    String name,
    int task,
    long records,
    String ids,
    long first,
    @Nullable Encoding encoding,
    BlockingQueue<ByteWriter> buffers)
    implements Sink.Part {
  private static final int READ_AT_ONCE = 4;
  private static final int MEGABYTE = 1 << 20;
  private static final int MAX_PART_BYTES = 1 << 30;

  /** The parts that a node may be turning into files at once. */
  private static final Semaphore IN_MEMORY = new Semaphore(4);

  /** Each output's parts, in the order of the commit. */
  public static Map<String, List<Sink.Part>> of(
      Store store, String pipeline, Plan plan, Epoch epoch, List<TaskSnapshot> snapshots) {
    Map<String, List<Sink.Part>> outputs = new TreeMap<>();
    BlockingQueue<ByteWriter> buffers =
        new LinkedBlockingQueue<>(Stream.generate(ByteWriter::new).limit(READ_AT_ONCE).toList());
    for (TaskSnapshot task : snapshots) {
      Map<Integer, Long> counts = new HashMap<>();
      for (int i = 0; i < task.staged().size(); i++) {
        StagedPart part = task.staged().get(i);
        Plan.Task producer = plan.tasks(task.operator()).get(task.index());
        Encoding encoding =
            producer
                .operator()
                .ports()
                .get(plan.routes(producer).get(part.route()).port())
                .encoding();
        outputs
            .computeIfAbsent(part.output(), _ -> new ArrayList<>())
            .add(
                new StagedOutput(
                    store,
                    part.object(),
                    Layout.published(pipeline, epoch, task, i, OutputFile.extension(encoding)),
                    task.index(),
                    part.lines(),
                    Layout.outputIds(
                        task.operator(),
                        task.index(),
                        epoch.attempt(),
                        epoch.number(),
                        part.route()),
                    counts.merge(part.route(), part.lines(), Long::sum) - part.lines(),
                    encoding,
                    buffers));
      }
    }
    return outputs;
  }

  /** The same parts, with any registry and subject that another plan has for their output. */
  public static List<Sink.Part> registeredAsIn(Plan plan, String output, List<Sink.Part> parts) {
    for (Plan.Operator operator : plan.operators()) {
      for (Plan.Port port : operator.ports()) {
        if (port.sink()
            && port.target().equals(output)
            && port.encoding() instanceof Encoding.RegistryAvro registry) {
          return parts.stream().map(part -> ((StagedOutput) part).registeredIn(registry)).toList();
        }
      }
    }
    return parts;
  }

  private Sink.Part registeredIn(Encoding.RegistryAvro registry) {
    if (!(encoding instanceof Encoding.RegistryAvro own)) {
      return this;
    }
    var moved = new Encoding.RegistryAvro(own.schema(), registry.url(), registry.subject());
    return new StagedOutput(store, object, name, task, records, ids, first, moved, buffers);
  }

  @Override
  public void readInto(Sink.Receiver receiver) throws IOException {
    ByteWriter buffer;
    try {
      buffer = buffers.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    try {
      // Growing a buffer would double it.
      if (buffer.array().length < object.length()) {
        buffer = new ByteWriter();
      }
      Courier.pass(read(store, object, buffer), ids, first, Outgoing.before(receiver, encoding));
    } finally {
      buffers.add(buffer);
    }
  }

  /** Reads and checks a part. A buffer that is used again spares the heap an array for each. */
  public static Bytes read(Store store, StoredObject object, ByteWriter buffer) throws IOException {
    if (object.length() < 0 || object.length() > MAX_PART_BYTES) {
      throw new Damaged(object.name() + " can't be " + object.length() + " bytes long");
    }
    int length = (int) object.length();
    byte[] array =
        buffer.reserve(length < MEGABYTE ? length : Math.ceilDiv(length, MEGABYTE) * MEGABYTE);
    Checked.checkLength(object, store.read(object.name(), 0, ByteBuffer.wrap(array, 0, length)));
    if (Checked.crc32c(array, 0, length) != object.crc32c()) {
      throw new Damaged(object.name() + " is damaged: its checksum is wrong");
    }
    return new Bytes(array, 0, length);
  }

  /** Writes it to a folder. JSON Lines is copied, which need not pass through this node. */
  void writeTo(Content.Target target) throws IOException {
    if (encoding == null) {
      target.copy(store, object);
      return;
    }
    IN_MEMORY.acquireUninterruptibly();
    try {
      var file = new OutputFile(encoding, name);
      readInto(file);
      target.put(file.finish());
    } finally {
      IN_MEMORY.release();
    }
  }
}
