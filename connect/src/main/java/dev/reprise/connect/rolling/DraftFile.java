package dev.reprise.connect.rolling;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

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
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.UUID;
import java.util.function.Consumer;

/** One file of a rolling folder, which grows on the node's disk and then becomes a draft. */
final class DraftFile implements RollingFiles.OpenFile {
  /** Where the files of the commit that starts with an epoch go. */
  record Place(Store folder, CommitLog log, String pipeline, long epoch) {
    /** A name that no other file has, without folders or an extension. */
    String newName() {
      return pipeline + "-" + CommitLog.sortable(epoch) + "-" + UUID.randomUUID();
    }
  }

  final FileFormat.Writer writer;

  private final Place place;
  private final String name;
  private final Consumer<Draft> done;
  private final FileChannel file;

  DraftFile(
      Place place,
      String name,
      RollingFiles.Maker<OutputStream, FileFormat.Writer> format,
      Consumer<Draft> done)
      throws IOException {
    this.place = place;
    this.done = done;
    this.name = name;
    // It loses its name at once, so a node that is killed leaves nothing behind.
    file =
        FileChannel.open(Files.createTempFile("reprise-", ".draft"), READ, WRITE, DELETE_ON_CLOSE);
    writer =
        format.make(
            new BufferedOutputStream(Channels.newOutputStream(file)) {
              @Override
              public void close() throws IOException {
                flush();
              }
            });
  }

  @Override
  public long writtenBytes() throws IOException {
    return file.position();
  }

  @Override
  public long bufferedBytes() {
    return writer.bufferedBytes();
  }

  @Override
  public void finish() throws IOException {
    writer.close();
    try (Arena arena = Arena.ofShared()) {
      ByteBuffer bytes =
          file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena).asByteBuffer();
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
