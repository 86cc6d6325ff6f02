package dev.reprise.effects;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Lookup;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineReader;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Array;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a lookup from a connector's table. */
public final class TableClient<Q, A> implements Lookup.Client<Q, A> {
  /** Finds the rows that a question matches. Each of them is a line of JSON. */
  public interface Table extends Closeable {
    List<String> find(byte[] question) throws IOException;
  }

  /** What a running node has, and a replay does not. */
  public interface Tables {
    Table open(String lookup, String url, Class<?> questionType, Class<?> rowType)
        throws IOException;
  }

  /** The opener of such a lookup, which only a node can use. */
  record At<Q, A>(String url) implements Lookup.Opener<Q, A> {
    @Override
    public Lookup.Client<Q, A> open(Lookup.Secrets secrets) {
      throw new IllegalStateException("only a node can look in a table");
    }
  }

  private final DeclaredLookup.Settings<Q, A> settings;
  private final Class<?> rowType;
  private final Table table;

  TableClient(DeclaredLookup.Settings<Q, A> settings, String url, Tables tables)
      throws IOException {
    this.settings = settings;
    Class<A> answer = settings.answerType();
    rowType = answer.isArray() ? answer.componentType() : answer;
    table = tables.open(settings.name(), url, settings.questionType(), rowType);
  }

  @Override
  public @Nullable A ask(Q question) throws IOException {
    var json = new ByteWriter();
    JsonLines.writer(settings.questionType()).write(question, json);
    List<String> found = table.find(json.toArray());
    Object rows = Array.newInstance(rowType, found.size());
    LineReader<?> reader = JsonLines.reader(rowType);
    for (int i = 0; i < found.size(); i++) {
      Array.set(rows, i, reader.read(new ByteReader(found.get(i).getBytes(UTF_8))));
    }
    if (settings.answerType().isArray()) {
      return settings.answerType().cast(rows);
    } else if (found.size() > 1) {
      throw new IOException(
          "%d rows match; to get them all, make the answer a %s[]"
              .formatted(found.size(), rowType.getSimpleName()));
    }
    return found.isEmpty() ? null : settings.answerType().cast(Array.get(rows, 0));
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}
