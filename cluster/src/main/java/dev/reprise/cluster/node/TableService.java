package dev.reprise.cluster.node;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.client.TableCall;
import dev.reprise.connect.rewind.KeyValue;
import dev.reprise.connect.rewind.KeyedPlace;
import dev.reprise.connect.rewind.PlacePositions;
import dev.reprise.connect.rewind.PublishedValues;
import dev.reprise.connect.sink.LoadedSink;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Answers a {@link TableCall}. It throws why, if that can't be done. */
record TableService(Store store, Endpoints endpoints, TableCall call) {
  void answer(OutputStream reply) throws IOException {
    var out = new DataOutputStream(reply);
    String url =
        call.old() != null
            ? call.old().url()
            : requireNonNull(call.submission().outputs().get(call.output()));
    try (LoadedSink loaded = endpoints.sink(call.submission(), call.output(), url)) {
      TableCall.Answer answer;
      if (call.action() == TableCall.Action.SHUT_OUT) {
        requireNonNull(call.old()).shutOut(loaded.sink());
        answer = TableCall.Answer.of(true, "");
      } else if (call.action() == TableCall.Action.FIND_UNMARKED) {
        answer = TableCall.Answer.of(true, mayHoldUnmarked(loaded.sink()) ? "yes" : "");
      } else {
        answer =
            isKeyed(loaded.sink())
                ? act(loaded.sink(), url, it -> it.write(out))
                : TableCall.Answer.of(false, "");
      }
      KeyValue.writeEnd(out);
      out.write(Json.bytes(answer));
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage());
    }
  }

  /** Not if the connector can't send at least once, or can show that nobody has. */
  private boolean mayHoldUnmarked(Sink sink) throws IOException {
    return KeyedPlace.sendsAtLeastOnce(sink)
        && isKeyed(sink)
        && (!(sink instanceof ReadableSink readable)
            || new KeyedPlace(store, call.submission(), call.output(), readable, call.rows())
                .mayHaveOutsiders());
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
      case READ -> {
        KeyedPlace.Copy copy = place.copy(history, url, call.after(), values);
        yield new TableCall.Answer(true, copy.others(), 0, null, copy.after());
      }
      case LIST_LATER -> {
        new PublishedValues(store, history, url, call.rows(), sink)
            .between(call.after(), call.epoch(), values);
        yield TableCall.Answer.of(true, "");
      }
      case COMPARE -> {
        var found =
            place.changesTo(history, call.epoch(), url, requireNonNull(call.terms()), _ -> {});
        yield new TableCall.Answer(true, "", found.isNew() ? 0 : found.keys(), null, null);
      }
      case LIST_CHANGES -> {
        var positions =
            new PlacePositions(store, endpoints::sink, call.submission(), call.output(), url)
                .read(sink, history.version().submission());
        var found =
            place.changesTo(history, call.epoch(), url, requireNonNull(call.terms()), values);
        yield new TableCall.Answer(true, "", found.isNew() ? 0 : found.keys(), positions, null);
      }
      case REWIND, SHUT_OUT, FIND_UNMARKED ->
          throw new IOException(
              "that needs a command of this node's release, at feature level "
                  + Gate.AMENDMENTS.level());
    };
  }
}
