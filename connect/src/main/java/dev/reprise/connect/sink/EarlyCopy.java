package dev.reprise.connect.sink;

import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A hidden copy of a part in its folder, which the node that made the part writes at once, ahead of
 * the commit. It only saves time: the staged part is what commits, and a copy that is missing when
 * the leader asks is made from that.
 */
public final class EarlyCopy {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyCopy.class);

  /** Far less than the time for which a mark trusts that its tickets have not expired. */
  private static final long LIFE_MILLIS = 3_600_000;

  /** How long it waits for a leader after its epoch has ended here. */
  private static final long ASKED_WITHIN_MILLIS = 120_000;

  final Destination to;
  final long epoch;
  final PartFile file;

  /** Empty if there is no copy. */
  final CompletableFuture<Optional<String>> ticket = new CompletableFuture<>();

  private final OpenFolders folders;
  private final LongSupplier millis;
  private final AtomicLong expiresAt;

  EarlyCopy(Destination to, long epoch, PartFile file, OpenFolders folders, LongSupplier millis) {
    this.to = to;
    this.epoch = epoch;
    this.file = file;
    this.folders = folders;
    this.millis = millis;
    expiresAt = new AtomicLong(millis.getAsLong() + LIFE_MILLIS);
  }

  /** Chooses what to make the copy from, once the folder is open. */
  public interface Origin {
    /** The part's bytes, or null once the store has them. */
    ByteBuffer @Nullable [] bytesFor(Store folder) throws IOException;
  }

  /** Writes the copy, unless it is no longer wanted. It blocks, and is called once. */
  public void make(Origin origin) {
    try {
      if (!expired()) {
        ticket.complete(
            folders.use(
                to,
                (folder, place) -> {
                  ByteBuffer[] own = origin.bytesFor(place);
                  return Optional.of(
                      folder.hide(epoch, file.name(), own == null ? file : file.from(own)));
                }));
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("No early copy of {}: {}", file.name(), e.toString());
    } finally {
      ticket.complete(Optional.empty());
    }
  }

  /** Its epoch has ended on this node, and may commit. */
  public void epochEnded() {
    expiresAt.accumulateAndGet(millis.getAsLong() + ASKED_WITHIN_MILLIS, Math::min);
  }

  /** No leader is going to ask for it. */
  public void giveUp() {
    expiresAt.set(Long.MIN_VALUE);
  }

  boolean expired() {
    return millis.getAsLong() >= expiresAt.get();
  }

  /** Nobody sees what is left if this fails. */
  void discard() {
    try {
      for (String made : ticket.join().stream().toList()) {
        folders.use(
            to,
            (folder, _) -> {
              folder.discard(file.name(), made);
              return true;
            });
      }
    } catch (IOException e) {
      LOG.debug("A hidden copy of {} stays: {}", file.name(), e.toString());
    }
  }
}
