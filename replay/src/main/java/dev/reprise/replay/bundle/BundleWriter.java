package dev.reprise.replay.bundle;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.state.Cell;
import dev.reprise.store.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Bundle}: its frames in one go and its cells in another, in either order. */
public final class BundleWriter implements Closeable {
  private final BundleFileWriter file;
  private final ByteWriter buffer = new ByteWriter();
  private BundleFileWriter.@Nullable Frames frames;
  private @Nullable Section section;
  private long events;

  public BundleWriter(Path path) throws IOException {
    this.file = new BundleFileWriter(path);
  }

  public void add(Frame frame) throws IOException {
    events += frame instanceof Step step ? step.events() : 0;
    buffer.clear();
    FrameCodec.write(frame, buffer);
    write(Section.STEPS, buffer.array(), buffer.size());
  }

  /** A frame that owns its bytes. */
  public static Frame copy(Frame frame) throws IOException {
    var bytes = new ByteWriter();
    FrameCodec.write(frame, bytes);
    return FrameCodec.readFrame(bytes.toArray());
  }

  public void addAll(List<Cell> all) throws IOException {
    for (Cell cell : all) {
      add(cell);
    }
  }

  /** Adds all of another bundle's cells, without holding them in memory. */
  public void addCellsOf(Bundle other) throws IOException {
    copy(other, Section.STATE);
  }

  /** Adds all of another bundle's frames. */
  public void addFramesOf(Bundle other) throws IOException {
    copy(other, Section.STEPS);
    events += other.contents().events();
  }

  private void copy(Bundle other, Section from) throws IOException {
    try (BundleFile.Frames all = other.read(from)) {
      for (byte[] frame; (frame = all.next()) != null; ) {
        write(from, frame, frame.length);
      }
    }
  }

  public void add(Cell cell) throws IOException {
    buffer.clear();
    FrameCodec.write(cell, buffer);
    write(Section.STATE, buffer.array(), buffer.size());
  }

  /** Adds a bundle without code to a chain, which has these in place of frames and cells. */
  public void add(Path part) throws IOException {
    byte[] bytes = Files.readAllBytes(part);
    write(Section.STEPS, bytes, bytes.length);
  }

  public void addJar(byte[] jar) throws IOException {
    write(Section.CODE, jar, jar.length);
  }

  /** The events in the steps so far. */
  public long events() {
    return events;
  }

  /** Completes the file, and returns its length. */
  public long commit(Contents contents, byte @Nullable [] code) throws IOException {
    if (code != null) {
      addJar(code);
    }
    byte[] json =
        Json.bytes(Json.MAPPER.<ObjectNode>valueToTree(contents).put(Bundle.STRICT, true));
    write(Section.CONTENTS, json, json.length);
    endSection();
    return file.commit();
  }

  private void write(Section to, byte[] bytes, int length) throws IOException {
    if (frames == null || section != to) {
      endSection();
      frames = file.write(to);
      section = to;
    }
    frames.add(bytes, length);
  }

  private void endSection() throws IOException {
    if (frames != null) {
      frames.close();
      frames = null;
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      endSection();
    }
  }
}
