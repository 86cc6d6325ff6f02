package dev.reprise.connect.source;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Lets the tasks that follow one bucket on one node share its listings. Thread-safe. */
public final class SharedListing {
  final EqualObjects equalObjects = new EqualObjects();
  private final ReentrantLock listing = new ReentrantLock();
  private final long bornNanos = System.nanoTime();
  private volatile @Nullable FolderListing newest;

  @Nullable FolderListing newest() {
    return newest;
  }

  /** The newest listing, which it makes if there is none. */
  FolderListing any(FolderLister lister) throws IOException {
    return after(bornNanos - 1, lister);
  }

  /** A listing that began after that {@link System#nanoTime}. It makes one only if none has. */
  FolderListing after(long nanos, FolderLister lister) throws IOException {
    FolderListing made = newest;
    if (made != null && made.nanos - nanos > 0) {
      return made;
    }
    try {
      listing.lockInterruptibly();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    try {
      made = newest;
      if (made == null || made.nanos - nanos <= 0) {
        made = lister.list(false, Set.of());
        newest = made;
      }
      return made;
    } finally {
      listing.unlock();
    }
  }
}
