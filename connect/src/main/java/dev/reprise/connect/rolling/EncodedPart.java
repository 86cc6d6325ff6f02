package dev.reprise.connect.rolling;

import dev.reprise.api.connect.Sink;
import dev.reprise.store.manifest.Encoding;
import org.jspecify.annotations.Nullable;

/** A part that says how a file lays out the values of its messages. */
public interface EncodedPart extends Sink.Part {
  /** Null for JSON. */
  @Nullable Encoding encoding();

  /** The attempt that made it. Within one, a key stays with its task. */
  long attempt();
}
