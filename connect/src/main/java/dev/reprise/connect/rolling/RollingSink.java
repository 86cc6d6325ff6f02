package dev.reprise.connect.rolling;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.FileFormat;
import dev.reprise.api.connect.RollingFiles;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.connect.folder.FolderFootprints;
import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.connect.rolling.CommitLog.Draft;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes many epochs' records as a few files, which the nodes make and the leader commits. */
final class RollingSink implements FileSink, Sink.Marks {
  private final String pipeline;
  private final String output;
  private final RollingOptions options;
  private final @Nullable FileFormat format;
  private final Store folder;
  private final Map<String, CommitLog> logs = new HashMap<>();
  private @Nullable Offer offer;

  RollingSink(String pipeline, String output, RollingOptions options, @Nullable FileFormat format) {
    this.pipeline = pipeline;
    this.output = output;
    this.options = options;
    this.format = format;
    this.folder = OutputFolder.withoutLinks(Stores.open(options.folder()));
  }

  private CommitLog log(String publisher) {
    return logs.computeIfAbsent(publisher, _ -> new CommitLog(publisher + "-" + output));
  }

  @Override
  public void offer(Offer next) {
    offer = next;
  }

  /** A caller with no store, such as a test kit, has no claim and has made no offer. */
  private Offer offered(String publisher) throws IOException {
    return offer != null
        ? offer
        : new Offer(
            OutputFolder.unclaimed(publisher, output, folder), 0, null, (_, _) -> {}, List.of());
  }

  @Override
  public void check(@Nullable RowSchema schema) throws IOException {
    DraftWriter.check(options, format, schema);
    OutputFolder.probe(folder, CommitLog.HIDDEN + "probe-" + UUID.randomUUID());
  }

  @Override
  public List<ColumnLimit> limits(@Nullable RowSchema schema) {
    List<ColumnLimit> limits = new ArrayList<>();
    options.partitionBy().forEach(column -> limits.add(ColumnLimit.folderName(column)));
    if (format != null && schema != null) {
      limits.addAll(format.limits(new RowSplitter(schema, options).stored));
    }
    return limits;
  }

  @Override
  public Duration interval() {
    return options.roll();
  }

  @Override
  public @Nullable PublishedEpoch lastPublished(String publisher) throws IOException {
    return log(publisher).last(offered(publisher));
  }

  @Override
  public byte[] prepare(List<Output> outputs) throws IOException {
    var places = new IdentityHashMap<Part, DraftFile.Place>();
    for (Output each : outputs) {
      for (Part part : each.parts()) {
        places.put(
            part,
            new DraftFile.Place(
                folder, log(each.publisher()), pipeline, each.epoch(), places.size()));
      }
    }
    return Json.bytes(
        RollingFiles.writeInRuns(
            outputs.stream().flatMap(it -> it.parts().stream()).toList(),
            parts -> new DraftWriter(options, format, places).write(parts)));
  }

  @Override
  public void commit(@Nullable PublishedEpoch after, List<Output> outputs, List<byte[]> prepared)
      throws IOException {
    List<Draft> files = new ArrayList<>();
    for (byte[] each : prepared) {
      files.addAll(List.of(Json.parse(each, Draft[].class)));
    }
    Output last = outputs.getLast();
    CommitLog log = log(last.publisher());
    Offer offered = offered(last.publisher());
    long had = after == null ? 0 : after.epoch();
    for (Companion each : offered.companions()) {
      if (each.epoch() > had) {
        var draft =
            new StoredObject(
                log.draftName(each.epoch()), each.part().length(), each.part().crc32c());
        offered.folder().store().copy(each.store(), each.part(), draft.name());
        files.add(new Draft(draft, each.name()));
      }
    }
    log.append(
        offered,
        had,
        new CommitLog.Commit(last.epoch(), last.committed().toEpochMilli(), files, true));
  }

  @Override
  public Marks marks() {
    return this;
  }

  @Override
  public List<String> read(String family) throws IOException {
    return FolderFootprints.asMarks(folder, pipeline, family);
  }

  @Override
  public void write(String family, String writer, String mark) throws IOException {
    folder.put(FolderFootprints.ofRolls(family) + writer, UTF_8.encode(mark));
  }

  @Override
  public void close() {
    folder.close();
  }
}
