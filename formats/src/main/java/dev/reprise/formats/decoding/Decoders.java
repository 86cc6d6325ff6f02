package dev.reprise.formats.decoding;

import dev.reprise.api.Format;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineReader;
import dev.reprise.data.record.Rule;
import java.util.function.Function;

/** Makes the decoders of the formats that are not JSON. */
@FunctionalInterface
public interface Decoders {
  Decoders NONE =
      (format, _) -> {
        throw new IllegalArgumentException(format + " is not JSON");
      };

  Decoder<?> of(Format<?> format, Class<?> type);

  /** The version of the {@link Rule}s that they read by. */
  default int rules() {
    return Rule.CURRENT;
  }

  /** Takes any format. {@code json} gives the reader for the type, if any, that it has as JSON. */
  @SuppressWarnings("unchecked")
  default <T> Decoder<T> withJson(
      Format<? super T> format, Class<T> type, Function<Class<?>, LineReader<?>> json) {
    return switch ((Format<?>) format) {
      case Format.Json _ -> new JsonDecoder<>((LineReader<T>) json.apply(type), rules());
      case Format.Messages<?, ?> messages -> new MessageDecoder<>(messages, type, this, json);
      case Format.Mended<?> mended -> {
        var inner = (Format<T>) mended.format();
        yield new MendingDecoder<>(
            withJson(inner, type, json),
            mended,
            withJson(inner, type, it -> JsonLines.reader(it, rules())));
      }
      default -> (Decoder<T>) of(format, type);
    };
  }
}
