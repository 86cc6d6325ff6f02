package dev.reprise.replay.bundle;

import dev.reprise.store.BackgroundRead;
import dev.reprise.store.Parallel;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A section's frames. While some are used, one thread decodes the next and one unpacks more. */
final class FramesAhead<T> implements Closeable {
  private static final long BYTES_AT_ONCE =
      Math.clamp(Runtime.getRuntime().maxMemory() / 256, 64 << 10, 4 << 20);

  /** About what a frame takes on the heap besides its bytes, once it is decoded. */
  private static final int BYTES_A_FRAME = 256;

  private final BundleFile.Frames section;
  private final Parallel.Call<byte[], T> decoder;
  private volatile BackgroundRead<List<byte[]>> unpacking;
  private BackgroundRead<List<T>> decoding;

  FramesAhead(BundleFile.Frames section, Parallel.Call<byte[], T> decoder) {
    this.section = section;
    this.decoder = decoder;
    this.unpacking = BackgroundRead.of(this::unpack);
    this.decoding = BackgroundRead.of(this::decode);
  }

  /** The next few, or none at the end. */
  List<T> next() throws IOException {
    List<T> ready = decoding.get();
    if (!ready.isEmpty()) {
      decoding = BackgroundRead.of(this::decode);
    }
    return ready;
  }

  private List<byte[]> unpack() throws IOException {
    List<byte[]> frames = new ArrayList<>();
    long bytes = 0;
    for (byte[] frame; bytes < BYTES_AT_ONCE && (frame = section.next()) != null; ) {
      frames.add(frame);
      bytes += frame.length + BYTES_A_FRAME;
    }
    return frames;
  }

  private List<T> decode() throws IOException {
    List<byte[]> frames = unpacking.get();
    unpacking = BackgroundRead.of(this::unpack);
    List<T> decoded = new ArrayList<>(frames.size());
    for (byte[] frame : frames) {
      decoded.add(decoder.apply(frame));
    }
    return decoded;
  }

  @Override
  public void close() throws IOException {
    try (section) {
      decoding.await();
      unpacking.await();
    }
  }
}
