package dev.reprise.connect.sink;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.Message;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.connect.rolling.EncodedPart;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.Compression;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.OutputRows;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A committed part in the store, as a sink sees it. */
public final class StagedOutput implements EncodedPart {

  private static final int MEGABYTE = 1 << 20;
  private static final int MAX_PART_BYTES = 1 << 30;

  /** Those that hold the buffers may be waiting for this reader, as in a merge. */
  private static final long BUFFER_PATIENCE_MILLIS = 1_000;

  private final FetchedParts bytes;

  /** One, unless they are {@linkplain Interleaving interleaved}, or their lines have ranks. */
  private final List<OutgoingPart> group;

  private final OutgoingPart part;

  private final @Nullable OutputRows rows;
  private final Receipt receipt;

  private final StoredIntents intents;
  private final Runnable progress;

  private StagedOutput(
      FetchedParts bytes,
      List<OutgoingPart> group,
      @Nullable OutputRows rows,
      Receipt receipt,
      StoredIntents intents,
      Runnable progress) {
    this.intents = intents;

    this.bytes = bytes;
    this.group = group;
    this.rows = rows;
    this.part = group.getFirst();

    this.receipt = receipt;
    this.progress = progress;
  }

  /** {@code progress} is called each time that one has been read. */
  static List<Sink.Part> of(
      FetchedParts bytes, CommittedParts parts, Receipt receipt, Runnable progress) {

    return OutgoingPart.inGroups(parts.parts()).stream()
        .<Sink.Part>map(group -> {
          String staged = group.getFirst().object().name();
          var intents =
              new StoredIntents(
                  bytes.store,
                  bytes.reads,
                  parts.to().pipeline(),
                  parts.epoch(),
                  parts.committed(),
                  staged);
          return new StagedOutput(bytes, group, parts.rows(), receipt, intents, progress);
        })
        .toList();
  }

  /** Gives an output's records of one epoch as this sink gets them. */
  public static void readAll(
      Store store,
      List<OutgoingPart> parts,
      Sink sink,
      @Nullable OutputRows rows,
      Sink.Receiver receiver)
      throws IOException {
    var bytes = new FetchedParts(store, new KeptParts(() -> 0));
    for (List<OutgoingPart> group :
        OutgoingPart.inGroups(EpochOrder.settle(store, Runnable::run, parts, sink, rows))) {
      OutgoingPart first = group.getFirst();
      if (first.ranks() != null) {
        passByRank(group, bytes, receiver, () -> {});
      } else if (first.interleaved() == null) {
        first.pass(read(store, first.object(), new ByteWriter()), receiver);
      } else {
        Bytes order = read(store, first.interleaved().order(), new ByteWriter());
        Interleaving.pass(order, group, bytes, receiver, () -> {});
      }
    }
  }

  @Override
  public String name() {
    receipt.identify();
    return part.name();
  }

  @Override
  public @Nullable Encoding encoding() {
    return part.encoding();
  }

  @Override
  public long attempt() {
    return Layout.attemptIn(part.ids());
  }

  @Override
  public int task() {
    return part.task();
  }

  @Override
  public int share() {
    return part.share();
  }

  @Override
  public long records() {
    return group.stream().mapToLong(OutgoingPart::givenRecords).sum();
  }

  @Override
  public void stillWorking() {
    progress.run();
  }

  @Override
  public void noteBegun(String place) throws IOException {
    new BegunNote(bytes.store, part, place).write();
  }

  @Override
  public boolean wasBegun(String place) throws IOException {
    return new BegunNote(bytes.store, part, place).exists();
  }

  @Override
  public void recordIntent(String place, long number, String intent) throws IOException {
    intents.record(place, number, intent);
  }

  @Override
  public @Nullable String lastIntent(String place) throws IOException {
    return intents.last(place);
  }

  @Override
  public boolean predatesIntents() {
    return part.predatesIntents();
  }

  @Override
  public @Nullable RowSchema schema() {
    return StagedRows.schemaOf(rows);
  }

  @Override
  public void readRows(TableRow.Receiver receiver) throws IOException {
    if (rows == null) {
      EncodedPart.super.readRows(receiver);
    } else {
      var staged = new StagedRows(rows);
      readInto((id, message) -> receiver.accept(staged.read(id, message)));
    }
  }

  @Override
  public void readLastRows(TableRow.Receiver receiver) throws IOException {
    if (rows == null
        || rows.key().isEmpty()
        || part.interleaved() != null
        || part.ranks() != null) {
      readRows(receiver);
      return;
    }
    receipt.reading(part);
    var staged = new StagedRows(rows);
    withLines(lines ->
        LastLines.pass(part, lines, (id, message) -> receiver.accept(staged.read(id, message))));
  }

  @Override
  public void readInto(Sink.Receiver receiver) throws IOException {
    receipt.reading(part);
    if (part.ranks() != null) {
      passByRank(group, bytes, receiver, progress);
    } else if (part.interleaved() != null) {
      Bytes order = bytes.read(part.interleaved().order(), new ByteWriter());
      Interleaving.pass(order, group, bytes, receiver, progress);
    } else {
      withLines(lines -> part.pass(lines, receiver));
    }
  }

  /** {@link EpochOrder} keeps such a group small enough to hold. */
  private static void passByRank(
      List<OutgoingPart> group, FetchedParts bytes, Sink.Receiver receiver, Runnable progress)
      throws IOException {
    SortedMap<Integer, Map.Entry<String, Message>> records = new TreeMap<>();
    var buffer = new ByteWriter();
    for (OutgoingPart each : group) {
      Iterator<Integer> ranks = requireNonNull(each.ranks()).iterator();
      each.pass(
          bytes.read(each.object(), buffer),
          (id, message) -> records.put(ranks.next(), Map.entry(id, message)));
      progress.run();
    }
    for (var record : records.values()) {
      receiver.accept(record.getKey(), record.getValue());
    }
  }

  private void withLines(Parallel.Action<Bytes> action) throws IOException {
    ByteWriter buffer;
    try {
      buffer = bytes.buffers.poll(BUFFER_PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    // Growing a buffer would double it.
    if (buffer == null || buffer.array().length < part.object().length()) {
      buffer = new ByteWriter();
    }
    try {
      action.apply(bytes.read(part.object(), buffer));
      progress.run();
    } finally {
      bytes.buffers.add(buffer);
    }
  }

  /** Reads and checks a part. A buffer that is used again spares the heap an array for each. */
  public static Bytes read(Store store, StoredObject object, ByteWriter buffer) throws IOException {
    byte[] array = roomFor(object, buffer);
    var into = ByteBuffer.wrap(array, 0, length(object));
    return checked(object, array, store.read(object, 0, into));
  }

  static byte[] roomFor(StoredObject object, ByteWriter buffer) throws Damaged {
    int length = length(object);
    return buffer.reserve(length < MEGABYTE ? length : Math.ceilDiv(length, MEGABYTE) * MEGABYTE);
  }

  /** The same from the file that a part of JSON Lines became, whose name {@code object} has. */
  public static Bytes readFile(
      Store folder, StoredObject object, Compression compression, ByteWriter buffer)
      throws IOException {
    if (compression == Compression.NONE) {
      return read(folder, object, buffer);
    }
    byte[] lines = compression.expand(folder.read(object.name()), length(object));
    return checked(object, lines, lines.length);
  }

  private static int length(StoredObject object) throws Damaged {
    if (object.length() < 0 || object.length() > MAX_PART_BYTES) {
      throw new Damaged(object.name() + " can't be " + object.length() + " bytes long");
    }
    return (int) object.length();
  }

  private static Bytes checked(StoredObject object, byte[] array, int length) throws Damaged {
    Checked.checkLength(object, length);
    if (Checked.crc32c(array, 0, length) != object.crc32c()) {
      throw new Damaged(object.name() + " is damaged: its checksum is wrong");
    }
    return new Bytes(array, 0, length);
  }
}
