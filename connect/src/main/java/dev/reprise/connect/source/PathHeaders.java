package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Source;
import dev.reprise.formats.table.PartitionPath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Gives a file's records as messages, whose headers have the values that its folders name. */
record PathHeaders(Source.Reader file, List<Message.Header> headers) implements Source.Reader {
  static PathHeaders around(Source.Reader file, String name) {
    List<Message.Header> headers = new ArrayList<>();
    PartitionPath.valuesIn(name)
        .forEach((column, value) ->
            headers.add(new Message.Header(column, value == null ? null : value.getBytes(UTF_8))));
    return new PathHeaders(file, headers);
  }

  @Override
  public Source.Status read(int limit, Source.Receiver into) throws IOException {
    Source.Status status = file.read(limit, into);
    ((Chunk) into).addHeaders(headers);
    return status;
  }

  @Override
  public Source.Cursor cursor() {
    return file.cursor();
  }
}
