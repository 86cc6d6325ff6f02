package dev.reprise.cluster.node;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.client.TableCall;
import dev.reprise.connect.rewind.KeyValue;
import dev.reprise.connect.rewind.KeyedPlace;
import dev.reprise.connect.rewind.PublishedValues;
import dev.reprise.connect.sink.LoadedSink;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Answers a {@link TableCall}. It throws why, if that can't be done. */
record TableService(Store store, Endpoints endpoints, TableCall call) {
  void answer(OutputStream reply) throws IOException {
    var out = new DataOutputStream(reply);
    String url = requireNonNull(call.submission().outputs().get(call.output()));
    try (LoadedSink loaded = endpoints.sink(call.submission(), call.output(), url)) {
      TableCall.Answer answer =
          isKeyed(loaded.sink())
              ? act(loaded.sink(), url, it -> it.write(out))
              : new TableCall.Answer(false, "", 0);
      KeyValue.writeEnd(out);
      out.write(Json.bytes(answer));
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage());
    }
  }

  /** A key that Java code gives a message may only choose its partition. */
  private boolean isKeyed(Sink sink) throws IOException {
    return TableCall.hasKey(call.rows())
        || (sink instanceof ReadableSink readable
            && switch (endpoints.scriptUpserts(call.submission(), call.output()).orElse(null)) {
              case null -> readable.keysReplace();
              case Boolean upserts -> upserts;
            });
  }

  private TableCall.Answer act(Sink sink, String url, KeyValue.Taker values) throws IOException {
    if (!(sink instanceof ReadableSink readable)) {
      throw new IOException("its connector can't read what it holds");
    }
    History history = new Manifest(store, call.pipeline()).read();
    var place =
        new KeyedPlace(store, history.version().submission(), call.output(), readable, call.rows());
    return switch (call.action()) {
      case READ -> new TableCall.Answer(true, place.read(values), 0);
      case LIST_LATER -> {
        new PublishedValues(store, history, url, call.rows(), sink)
            .between(call.after(), call.epoch(), values);
        yield new TableCall.Answer(true, "", 0);
      }
      case REWIND ->
          new TableCall.Answer(
              true,
              "",
              place.rewind(history, call.epoch(), call.submission(), requireNonNull(call.terms())));
    };
  }
}
