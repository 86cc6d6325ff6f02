package dev.reprise.connect.source;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The compressed files that one task has open. Each takes up to some MB, so they are few. */
final class Decompressors {
  static final int MOST_OPEN = 16;

  private final SequencedMap<String, CompressedFile> open = new LinkedHashMap<>();
  private int unfinished;

  void added() {
    unfinished++;
  }

  void ended() {
    unfinished--;
  }

  /** Whether some of the files will have to wait. */
  boolean areScarce() {
    return unfinished > MOST_OPEN;
  }

  void opened(String name, CompressedFile file) {
    open.putIfAbsent(name, file);
  }

  void closed(String name) {
    open.remove(name);
  }

  /** The file to read so that this one gets on: itself, or else one that must end first. */
  String turnOf(String name) {
    return open.size() < MOST_OPEN || open.containsKey(name) ? name : open.firstEntry().getKey();
  }

  void close() throws IOException {
    for (CompressedFile file : List.copyOf(open.values())) {
      file.close();
    }
  }
}
