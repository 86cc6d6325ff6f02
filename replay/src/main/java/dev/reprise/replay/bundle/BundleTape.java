package dev.reprise.replay.bundle;

import dev.reprise.store.Ahead;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A bundle's frames. Another thread decompresses the next few while these are replayed. */
final class BundleTape implements Tape {
  private static final int BYTES_AHEAD = 1 << 20;

  private final BundleFile.Frames section;
  private Queue<Frame> ready = new ArrayDeque<>();
  private Ahead<Queue<Frame>> coming;

  BundleTape(BundleFile.Frames section) {
    this.section = section;
    this.coming = Ahead.of(() -> read(section));
  }

  private static Queue<Frame> read(BundleFile.Frames section) throws IOException {
    Queue<Frame> frames = new ArrayDeque<>();
    long bytes = 0;
    for (byte[] frame; bytes < BYTES_AHEAD && (frame = section.next()) != null; ) {
      frames.add(FrameCodec.readFrame(frame));
      bytes += frame.length;
    }
    return frames;
  }

  @Override
  public @Nullable Frame next() throws IOException {
    if (ready.isEmpty()) {
      ready = coming.get();
      coming = Ahead.of(() -> read(section));
    }
    return ready.poll();
  }

  @Override
  public void close() throws IOException {
    try (section) {
      coming.await();
    }
  }
}
