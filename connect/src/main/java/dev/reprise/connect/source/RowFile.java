package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.FileFormat;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import dev.reprise.formats.table.PartitionPath;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file in a plug-in's format, whose cursor counts rows. Each row also has the columns that its
 * folders name.
 */
final class RowFile implements Source.Reader, FileFormat.StoredFile {
  private final FolderSource source;
  private final String name;
  private final List<@Nullable Object> ofPath = new ArrayList<>();
  private final List<@Nullable Object> whole = new ArrayList<>();
  private PlannedEnd planned;
  private long rows;
  private TextFields texts = TextFields.of(List.of(), Set.of());
  private FileFormat.@Nullable Reader reader;
  private RowSchema schema = new RowSchema(List.of(), List.of());

  RowFile(FolderSource source, Source.Partition file, Cursor from) {
    this.source = source;
    this.name = file.name();
    String[] begun = from.note().split(" ", 2);
    this.planned =
        from.offset() == 0
            ? PlannedEnd.of(file)
            : new PlannedEnd(Long.parseLong(begun[0]), begun[1]);
    this.rows = from.offset();
  }

  @Override
  public Status read(int limit, Source.Receiver into) throws IOException {
    try {
      FileFormat.Reader open = reader != null ? reader : open();
      for (int taken = 0; open != null; taken++) {
        if (taken == limit || into.hasEnough()) {
          return Status.MORE;
        }
        List<@Nullable Object> row = open.next();
        if (row == null) {
          open.close();
          break;
        }
        into.row(schema, withPath((List<?>) requireNonNull(texts.apply(row))));
        rows++;
      }
    } catch (NoSuchFileException _) {
      source.goOnWithout(name, "was deleted before all of it had been read");
    } catch (RuntimeException e) {
      source.goOnWithout(name, "can't be read after row %d (%s)".formatted(rows, e.getMessage()));
    }
    reader = null;
    source.ended(name);
    return Status.ENDED;
  }

  private List<? extends @Nullable Object> withPath(List<? extends @Nullable Object> row) {
    if (ofPath.isEmpty()) {
      return row;
    }
    whole.clear();
    whole.addAll(row);
    whole.addAll(ofPath);
    return whole;
  }

  /** Returns null if the file has been given up. */
  private FileFormat.@Nullable Reader open() throws IOException {
    source.lister.checkNotPrivate(name);
    PlannedEnd.Now now = planned.look(source.folder, name);
    if (planned.hasMoved(now) || now.next() >= 0) {
      if (rows > 0) {
        source.goOnWithout(name, "has changed since some of it was read");
        return null;
      }
      planned = PlannedEnd.of(PlannedEnd.plan(source.folder, name, source.lister.length(name)));
    } else {
      planned = new PlannedEnd(planned.length(), now.note());
    }
    FileFormat.Reader opened = source.rowFormat().reader(this, source.choices::wants, rows);
    texts = TextFields.of(opened.schema().columns(), source.choices.text());
    List<Field> columns = new ArrayList<>(texts.type().parts());
    PartitionPath.valuesIn(name)
        .forEach((column, value) -> {
          if (opened.schema().indexOf(column) < 0 && source.choices.wants(column)) {
            columns.add(new Field(column, RowSchema.Type.of(TypeName.STRING), true));
            ofPath.add(value);
          }
        });
    schema = new RowSchema(columns, List.of());
    reader = opened;
    return opened;
  }

  @Override
  public Cursor cursor() {
    return new Cursor(rows, planned.length() + " " + planned.note());
  }

  @Override
  public boolean isOrdered() {
    return false;
  }

  @Override
  public long length() {
    return planned.length();
  }

  @Override
  public void read(long offset, ByteBuffer into) throws IOException {
    int wanted = into.remaining();
    if (source.folder.read(name, offset, into) < wanted) {
      throw new EOFException("%s in %s has become shorter".formatted(name, source.folder.url()));
    }
  }
}
