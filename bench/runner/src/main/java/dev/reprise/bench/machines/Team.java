package dev.reprise.bench.machines;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The machines of a series, which wait for each other and pass files through the store. */
final class Team {
  private static final long POLL_MILLIS = 2_000;
  private static final int PAUSES_A_LOOK = 5;

  private final Servers servers;
  private final String series;
  private final List<String> hosts;
  private final int place;
  private int meetings;
  private int pauses;

  Team(Servers servers, String series, List<String> hosts, String me) {
    this.servers = servers;
    this.series = series;
    this.hosts = hosts;
    place = hosts.indexOf(me);
    if (place < 0) {
      throw new IllegalArgumentException("--me must be one of --machines");
    }
  }

  int size() {
    return hosts.size();
  }

  int place() {
    return place;
  }

  boolean leads() {
    return place == 0;
  }

  /** Waits until every machine has come this far, and returns what each had to say. */
  List<String> meet(String occasion, String text) throws IOException, InterruptedException {
    Store board = servers.server(0);
    String folder = "%s/meetings/%s-%s/".formatted(series, meetings++, occasion);
    board.put(folder + "%03d".formatted(place), ByteBuffer.wrap(text.getBytes(UTF_8)));
    // The first comes last to a run's end, and listings meanwhile would slow one of its servers.
    while (!board.has(folder + "000")) {
      pause(board);
    }
    List<Store.Listed> present = board.list(folder, "");
    for (; present.size() < size(); present = board.list(folder, "")) {
      pause(board);
    }
    return Parallel.map(
        Thread::startVirtualThread, present, each -> new String(board.read(each.name()), UTF_8));
  }

  private void pause(Store board) throws IOException, InterruptedException {
    if (++pauses % PAUSES_A_LOOK == 0 && board.has(series + "/failure")) {
      throw new IOException(new String(board.read(series + "/failure"), UTF_8));
    }
    Thread.sleep(POLL_MILLIS);
  }

  /** Ends the others' waiting. */
  void giveUp(Exception why) throws IOException {
    servers.server(0).create(series + "/failure", (hosts.get(place) + ": " + why).getBytes(UTF_8));
  }

  /** Leaves a file for a machine's next {@link #receive}. */
  void send(int to, String name, byte[] content, int length) throws IOException {
    byte[] packed = new byte[(int) Zstd.compressBound(length)];
    long size = Zstd.compressByteArray(packed, 0, packed.length, content, 0, length, 1);
    servers.server(to).put(post(to) + name, ByteBuffer.wrap(packed, 0, (int) size));
  }

  /** Waits until all have sent their files, and moves this machine's into a folder. */
  void receive(Path folder) throws IOException, InterruptedException {
    String post = post(place);
    meet("sent", "");
    Files.createDirectories(folder);
    Store server = servers.server(place);
    Parallel.forEach(
        Thread::startVirtualThread,
        server.list(post, ""),
        each -> {
          Path file = folder.resolve(each.name().substring(post.length()));
          Files.createDirectories(file.getParent());
          Files.write(file, Zstd.decompress(server.read(each.name())));
          server.delete(each.name());
        });
  }

  private String post(int to) {
    return "%s/post/%s/%s/".formatted(series, meetings, to);
  }
}
