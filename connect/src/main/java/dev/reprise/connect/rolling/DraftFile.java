package dev.reprise.connect.rolling;

import dev.reprise.api.connect.FileFormat;
import dev.reprise.api.connect.RollingFiles;
import dev.reprise.connect.rolling.CommitLog.Draft;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;

/** One file of a rolling folder, which grows on the node's disk and then becomes a draft. */
final class DraftFile implements RollingFiles.OpenFile {
  /**
   * Where the files go that start with a part of that epoch, which has that number among its
   * node's.
   */
  record Place(Store folder, CommitLog log, String pipeline, long epoch, int part) {
    /**
     * A name that no other file has, without folders or an extension. A key's files sort in order.
     */
    String newName(int file) {
      return "%s-%s-%07d-%07d-%s"
          .formatted(pipeline, CommitLog.sortable(epoch), part, file, UUID.randomUUID());
    }
  }

  final FileFormat.Writer writer;

  private final Place place;
  private final String name;
  private final Consumer<Draft> done;
  private final DraftBytes file = new DraftBytes(Path.of(System.getProperty("java.io.tmpdir")));

  DraftFile(
      Place place,
      String name,
      RollingFiles.Maker<OutputStream, FileFormat.Writer> format,
      Consumer<Draft> done)
      throws IOException {
    this.place = place;
    this.done = done;
    this.name = name;
    writer =
        format.make(
            new BufferedOutputStream(file) {
              @Override
              public void close() throws IOException {
                flush();
              }
            });
  }

  @Override
  public long writtenBytes() {
    return file.bytesOnDisk();
  }

  @Override
  public long bufferedBytes() {
    return writer.bufferedBytes() + file.bytesInMemory();
  }

  @Override
  public long overheadBytes() {
    return writer.overheadBytes();
  }

  @Override
  public void finish() throws IOException {
    writer.close();
    try (Arena arena = Arena.ofShared()) {
      ByteBuffer[] bytes = file.content(arena);
      StoredObject draft = Checked.describe(place.log.draftName(place.epoch), bytes);
      place.folder.put(draft, bytes);
      done.accept(new Draft(draft, name));
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
