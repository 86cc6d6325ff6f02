package dev.reprise.replay.bundle;

import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A bundle's frames. */
final class BundleTape implements Tape {
  private final FramesAhead<Frame> frames;
  private Iterator<Frame> ready = Collections.emptyIterator();

  BundleTape(BundleFile.Frames section) {
    this.frames = new FramesAhead<>(section, FrameCodec::readFrame);
  }

  @Override
  public @Nullable Frame next() throws IOException {
    if (!ready.hasNext()) {
      ready = frames.next().iterator();
    }
    return ready.hasNext() ? ready.next() : null;
  }

  @Override
  public void close() throws IOException {
    frames.close();
  }
}
