package dev.reprise.cluster.simulation;

import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.RenamingStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** The ways to an output folder, which is a directory in some worlds and S3 in the others. */
final class RemoteFolder {
  /** Where a bucket keeps its unfinished uploads. */
  static final String UPLOADS = ".uploads/";

  private RemoteFolder() {}

  static Store open(Host host, String url) {
    Bucket place = host.world.place(url);
    return host.world.outputRenames ? new Directory(host, place, null) : new S3(host, place);
  }

  private static boolean move(Bucket bucket, String from, String to) throws IOException {
    boolean there = bucket.has(from);
    if (there) {
      bucket.put(to, bucket.get(from));
      bucket.delete(from);
    }
    return there;
  }

  private static final class Directory extends RemoteStore implements RenamingStore {
    private static final String MOVING = "-moving";

    private final String anchor;

    Directory(Host host, Bucket place, String anchor) {
      super(host, place);
      this.anchor = anchor;
    }

    @Override
    Bucket reached() throws IOException {
      Bucket here =
          host.mountDropped && bucket.equals(host.world.output) ? host.world.mountPoint : bucket;
      if (anchor != null && !here.has(anchor)) {
        throw new IOException("the directory lacks its anchor");
      }
      return here;
    }

    @Override
    public Set<String> rename(Map<String, String> names) throws IOException {
      Set<String> absent = new HashSet<>();
      for (var name : names.entrySet()) {
        if (!call(name.getValue(), () -> rename(name.getKey(), name.getValue()))) {
          absent.add(name.getKey());
        }
      }
      return absent;
    }

    /** One step here. {@code OutputFolderTest} has the order of a move and its note. */
    private boolean rename(String from, String to) throws IOException {
      boolean moved = move(reached(), from, to);
      try {
        if (moved) {
          reached().put(from + MOVING, new byte[0]);
        }
      } catch (StoreFull _) {
        // A real directory goes on too.
      }
      return moved;
    }

    @Override
    public boolean lacksNoteOfMove(String name) throws IOException {
      return !has(name + MOVING);
    }

    @Override
    public RenamingStore anchoredAt(String anchor) {
      return new Directory(host, bucket, anchor);
    }

    @Override
    public RenamingStore withoutLinks() {
      return this;
    }
  }

  private static final class S3 extends RemoteStore implements Deferring {
    S3(Host host, Bucket place) {
      super(host, place);
    }

    @Override
    public String defer(String name, Content content) throws IOException {
      String ticket = UPLOADS + name + "/" + UUID.randomUUID();
      content.writeTo(this, ticket);
      return ticket;
    }

    @Override
    public boolean redeem(String name, String ticket) throws IOException {
      return call(name, () -> move(bucket, ticket, name));
    }

    @Override
    public void discard(String name) throws IOException {
      for (Listed upload : list(UPLOADS + name + "/", "")) {
        delete(upload.name());
      }
    }

    @Override
    public void discard(String name, String ticket) throws IOException {
      delete(ticket);
    }

    @Override
    public boolean showsDeletionOf(String name) {
      return false;
    }

    @Override
    public boolean holds(String name, String ticket) throws IOException {
      return has(ticket);
    }
  }
}
