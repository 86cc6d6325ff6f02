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
import dev.reprise.store.Checked;
import dev.reprise.store.manifest.Gate;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file in a plug-in's format, whose cursor counts rows. Each row also has the columns that its
 * folders name.
 */
final class RowFile implements Source.Reader, FileFormat.StoredFile {
  /** Files of one layout often share a length and the end of their footer, so more is compared. */
  private static final int END_BYTES = 256 << 10;

  private static final String CHANGED = "has changed since some of it was read";

  private final FolderSource source;
  private final String name;
  private final List<@Nullable Object> ofPath = new ArrayList<>();
  private final List<@Nullable Object> whole = new ArrayList<>();
  private PlannedEnd planned;
  private long rows;

  /** A checksum of its last {@link #END_BYTES}, unless an earlier release began it. */
  private @Nullable String end;

  /** The version that it last had, and whether it has been read from since. */
  private long version;

  private boolean readSince;
  private TextFields texts = TextFields.of(List.of(), List.of(), FileChoices.NONE);
  private FileFormat.@Nullable Reader reader;
  private RowSchema schema = new RowSchema(List.of(), List.of());

  RowFile(FolderSource source, Source.Partition file, Cursor from) {
    this.source = source;
    this.name = file.name();
    String[] begun = from.note().split(" ", 3);
    this.end = begun.length > 2 ? begun[2] : null;
    this.planned =
        from.offset() == 0
            ? PlannedEnd.of(file)
            : new PlannedEnd(Long.parseLong(begun[0]), begun[1]);
    this.rows = from.offset();
  }

  /** The columns of a file's rows, with those that its folders name. */
  static List<Field> columnsOf(FolderSource source, Source.Partition file) throws IOException {
    var unread = new RowFile(source, file, Cursor.START);
    requireNonNull(unread.open()).close();
    return unread.schema.columns();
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
        if (row == null || (readSince && isGivenUpAsReplaced())) {
          open.close();
          break;
        }
        into.row(schema, withPath((List<?>) requireNonNull(texts.apply(row))));
        rows++;
      }
    } catch (NoSuchFileException _) {
      source.goOnWithout(name, "was deleted before all of it had been read");
    } catch (RuntimeException e) {
      source.goOnWithout(
          name,
          "can't be read after row %d (%s)".formatted(rows, e.getMessage()),
          rows == 0 ? "write it anew" : FolderSource.PUT_IT_BACK);
    }
    reader = null;
    source.ended(name);
    return Status.ENDED;
  }

  /** It is read by its name, so what was just read may be another file's. */
  private boolean isGivenUpAsReplaced() throws IOException {
    readSince = false;
    long was = version;
    version = source.version(name);
    if (version == was || !hasChanged()) {
      return false;
    }
    source.goOnWithout(name, CHANGED);
    return true;
  }

  private boolean hasChanged() throws IOException {
    PlannedEnd.Now now = planned.look(source.folder, name);
    return planned.hasMoved(now) || now.next() >= 0 || (end != null && !end.equals(endNow()));
  }

  private String endNow() throws IOException {
    byte[] bytes = new byte[(int) Math.min(planned.length(), END_BYTES)];
    int got = source.folder.read(name, planned.length() - bytes.length, ByteBuffer.wrap(bytes));
    return Integer.toHexString(Checked.crc32c(bytes, 0, got));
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
    version = source.version(name);
    boolean changed = hasChanged();
    if (changed && rows > 0) {
      source.goOnWithout(name, CHANGED);
      return null;
    }
    if (changed || planned.note().isEmpty()) {
      planned = PlannedEnd.of(PlannedEnd.plan(source.folder, name, source.lister.length(name)));
    }
    end = end != null ? end : endNow();
    FileFormat.Reader opened = openRows(source.rowFormat());
    texts = TextFields.of(opened.schema().columns(), source.wanted.get(), source.choices);
    List<Field> columns = new ArrayList<>(texts.type().parts());
    PartitionPath.valuesIn(name)
        .forEach((column, value) -> {
          if (opened.schema().indexOf(column) < 0 && source.choices.wants(column)) {
            columns.add(new Field(column, RowSchema.Type.of(TypeName.STRING), true));
            ofPath.add(value);
          }
        });
    schema = new RowSchema(columns, List.of());
    refuseOtherCase("", columns);
    reader = opened;
    return opened;
  }

  private FileFormat.Reader openRows(FileFormat format) throws IOException {
    try {
      return format.reader(this, source.choices::wants, rows);
    } catch (NoSuchFileException | InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException("%s in %s: %s".formatted(name, source.folder.url(), e.getMessage()), e);
    }
  }

  /** An old file may lack a column, but one that spells it otherwise would lose its values. */
  private void refuseOtherCase(String prefix, List<Field> fields) throws IOException {
    for (Field field : fields) {
      String path = prefix + field.name();
      if (source.expected.contains(path)) {
        RowSchema.Type type = field.type();
        while (type.name() == TypeName.LIST || type.name() == TypeName.MAP) {
          type = type.parts().getLast().type();
        }
        refuseOtherCase(path + ".", type.parts());
        continue;
      }
      for (String wanted : source.expected) {
        if (wanted.equalsIgnoreCase(path)
            && wanted.startsWith(prefix)
            && fields.stream().noneMatch(it -> wanted.equals(prefix + it.name()))) {
          throw new IOException(
              "%s in %s spells the column %s as %s. Declare it so, or declare both and read them with COALESCE"
                  .formatted(name, source.folder.url(), wanted, path));
        }
      }
    }
  }

  @Override
  public Cursor cursor() {
    return new Cursor(
        rows,
        planned.length()
            + " "
            + planned.note()
            + (end == null || !Gate.ROW_FILE_ENDS.isOpenAt(source.level) ? "" : " " + end));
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
    readSince = true;
    int wanted = into.remaining();
    if (source.folder.read(name, offset, into) < wanted) {
      throw new EOFException("%s in %s has become shorter".formatted(name, source.folder.url()));
    }
  }
}
