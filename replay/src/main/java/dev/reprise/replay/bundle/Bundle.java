package dev.reprise.replay.bundle;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.state.Cell;
import dev.reprise.store.Damaged;
import dev.reprise.store.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An open bundle, whose every byte has been checked. Reading it runs none of its code. */
public final class Bundle implements Closeable {
  /** The field that {@link #isStrict} goes by, beside those of the {@link Contents}. */
  static final String STRICT = "strict";

  /** What may follow the contents in their section. */
  private record Inputs(Map<String, List<String>> urls) {}

  private final BundleFile file;
  private final Contents contents;
  private final boolean strict;

  private Bundle(BundleFile file) throws IOException {
    this.file = file;
    byte[] json = only(Section.CONTENTS);
    if (json == null) {
      throw new Damaged("the bundle does not say what it holds");
    }
    this.contents = Json.parse(json, Contents.class);
    this.strict = Json.parse(json, JsonNode.class).path(STRICT).asBoolean();
  }

  public static Bundle open(Path path) throws IOException {
    BundleFile file = BundleFile.open(path);
    try {
      return new Bundle(file);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  public Contents contents() {
    return contents;
  }

  /**
   * Whether a test of it is confined, and fails on a field that was not approved. Those of release
   * 0.7.0 and earlier are not.
   */
  public boolean isStrict() {
    return strict;
  }

  /** The URLs of a script's inputs that lead to its events. A kept test's bundle has none. */
  public Map<String, List<String>> inputs() throws IOException {
    try (var frames = file.read(Section.CONTENTS)) {
      frames.next();
      byte[] json = frames.next();
      return json == null ? Map.of() : Json.parse(json, Inputs.class).urls();
    }
  }

  /** Production's jar, which a kept test's bundle leaves out. */
  public byte @Nullable [] code() throws IOException {
    return only(Section.CODE);
  }

  /** That jar, and after it those of a chain's earlier versions. */
  public List<byte[]> jars() throws IOException {
    List<byte[]> jars = new ArrayList<>();
    try (var frames = file.read(Section.CODE)) {
      for (byte[] jar; (jar = frames.next()) != null; ) {
        jars.add(jar);
      }
    }
    return jars;
  }

  /**
   * Gives the state before the first event. A bundle of one key has its cell even if it was empty;
   * a whole task's has a cell for each key that had state and that its events touch.
   */
  public void forEachCell(Consumer<Cell> action) throws IOException {
    forEachGroupOfCells(cells -> cells.forEach(action));
  }

  /** As {@link #forEachCell}, many at a time. */
  public void forEachGroupOfCells(Consumer<List<Cell>> action) throws IOException {
    try (var frames = new FramesAhead<>(file.read(Section.STATE), FrameCodec::readCell)) {
      for (List<Cell> cells = frames.next(); !cells.isEmpty(); cells = frames.next()) {
        action.accept(cells);
      }
    }
  }

  /** Starts at the first frame. */
  public Tape tape() throws IOException {
    return new BundleTape(file.read(Section.STEPS));
  }

  /** Whether any frame's bytes, before compression, pass a test. */
  public boolean anyFrame(Predicate<byte[]> test) throws IOException {
    for (Section section : Section.values()) {
      try (var frames = file.read(section)) {
        for (byte[] frame; (frame = frames.next()) != null; ) {
          if (test.test(frame)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Writes each bundle that a chain is made of to a new file, upstream first. */
  public List<Path> unpack(Supplier<Path> newFile) throws IOException {
    List<Path> parts = new ArrayList<>();
    try (var frames = file.read(Section.STEPS)) {
      for (byte[] frame; (frame = frames.next()) != null; ) {
        parts.add(Files.write(newFile.get(), frame));
      }
    }
    return parts;
  }

  /** Writes the same bundle with other code, or none. */
  public void copyTo(Path path, byte @Nullable [] code) throws IOException {
    copyWith(path, code == null ? List.of() : List.of(code));
  }

  public void copyWith(Path path, List<byte[]> jars) throws IOException {
    copyWith(path, jars, Map.of());
  }

  /** The same, with these as its {@link #inputs}. */
  public void copyWith(Path path, List<byte[]> jars, Map<String, List<String>> inputs)
      throws IOException {
    try (var out = new BundleFileWriter(path)) {
      for (Section section : List.of(Section.STEPS, Section.STATE, Section.CONTENTS)) {
        try (var from = file.read(section);
            var to = out.write(section)) {
          for (byte[] frame; (frame = from.next()) != null; ) {
            to.add(frame, frame.length);
            if (section == Section.CONTENTS) {
              break;
            }
          }
          if (section == Section.CONTENTS && !inputs.isEmpty()) {
            byte[] json = Json.bytes(new Inputs(inputs));
            to.add(json, json.length);
          }
        }
      }
      if (!jars.isEmpty()) {
        try (var to = out.write(Section.CODE)) {
          for (byte[] jar : jars) {
            to.add(jar, jar.length);
          }
        }
      }
      out.commit();
    }
  }

  BundleFile.Frames read(Section section) throws IOException {
    return file.read(section);
  }

  private byte @Nullable [] only(Section section) throws IOException {
    try (var frames = file.read(section)) {
      return frames.next();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
