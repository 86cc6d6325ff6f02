package dev.reprise.store.upload;

import static dev.reprise.store.upload.Uploads.Priority.CAPTURE;
import static dev.reprise.store.upload.Uploads.Priority.CHECKPOINT;

import dev.reprise.store.upload.Uploads.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A pipeline's nodes, each with a real {@link UploadSchedule}, that share one link to a store. A
 * barrier comes an epoch after the last, or at that one's commit if that is later. Each node then
 * writes its state, and the leader commits with one more write. Times are in seconds.
 */
final class SimulatedLink {
  private static final double STEP = 0.004;
  private static final long COMMIT_BYTES = 2_000;
  private static final long READ_BYTES = 600;
  private static final long LARGEST_OBJECT_BYTES = 8 << 20;

  /** What the link carries. */
  double bytesASecond = 1e9;

  /** How long the store takes to answer, once it has a write's last byte. */
  double answerTime = 0.004;

  /** How long it takes to answer a read, if that differs. */
  double readTime = Double.NaN;

  /** An answer takes up to so much longer, at random. */
  double answerSpread;

  /** What one write can use of the link. */
  double connectionBytesASecond = Double.POSITIVE_INFINITY;

  /** Whether it accepts any number of bytes and serves them in order, or lets writes take turns. */
  boolean inOrder = true;

  /** How long a barrier takes to pass through the tasks. */
  double barrierTime = 0.05;

  /** What each node makes. */
  double logBytesASecond;

  /** Each node makes this share of the logs of the one before it. */
  double nextNodesShare = 1;

  /** How many requests the leader makes for a commit, one after another. */
  int commitRequests = 1;

  double stateBytesASecond = 10_000;
  boolean idle;

  /** Whether the neighbour commits epochs that have no records too, as with {@code --epoch}. */
  boolean neighbourKeepsTime;

  // What has been seen since the last call of run.
  double longestWait;
  long mostLogBytesInFlight;
  long logBytesLanded;
  int logObjects;
  int aborts;
  int receipts;
  double longestNeighboursWait;

  private final Random random = new Random(1);
  private final double epoch;
  private final List<Node> nodes;
  private final List<Bytes> sending = new ArrayList<>();
  private final List<Bytes> answering = new ArrayList<>();
  private final List<Runnable> events = new ArrayList<>();
  private double now;
  private double barrierAt;
  private double epochBegan;
  private boolean committing;
  private boolean stateWritten;
  private int awaited;
  private long epochs;
  private long neighboursEpochs;
  private double neighboursEpoch;
  private final List<UploadSchedule.Epochs> neighbours = new ArrayList<>();
  private double neighboursBarrierAt;
  private boolean neighbourCommits;

  /** When the first record of its open epoch came, and that of the one that it is committing. */
  private double openRecordAt = Double.POSITIVE_INFINITY;

  private double committingRecordAt = Double.POSITIVE_INFINITY;

  private final class Node {
    final UploadSchedule schedule = new UploadSchedule(() -> now);
    UploadSchedule.Epochs epochs = schedule.open(epoch);
    double gathered;
    long unlanded;

    void cut(long bytes) {
      gathered -= bytes;
      unlanded += bytes;
      schedule.logged(bytes);
      schedule.add(new Transfer(this, CAPTURE, bytes));
    }

    void write(long bytes) {
      awaited++;
      epochs.wrote(bytes);
      schedule.add(new Transfer(this, CHECKPOINT, bytes));
    }
  }

  /** A part of a write, or the read for its receipt. */
  private static final class Bytes {
    final Transfer of;
    final boolean read;
    final int tries;
    double unsent;
    boolean last;
    double answerAt;

    Bytes(Transfer of, boolean read, long length) {
      this.of = of;
      this.read = read;
      tries = of.tries;
      unsent = length;
    }

    boolean isAwaited() {
      return tries == of.tries;
    }
  }

  private final class Transfer implements UploadSchedule.Write {
    final Node node;
    final Priority priority;
    final long bytes;
    long sent;
    int tries;

    /** If it is of the neighbour's commit, how many of those requests are left, with this one. */
    int neighboursRequests;

    Transfer(Node node, Priority priority, long bytes) {
      this.node = node;
      this.priority = priority;
      this.bytes = bytes;
    }

    @Override
    public Priority priority() {
      return priority;
    }

    @Override
    public long bytes() {
      return bytes;
    }

    @Override
    public void start(long part) {
      sent += part;
      Bytes earlier =
          sending.stream().filter(it -> it.of == this && !it.read).findAny().orElse(null);
      Bytes next = inOrder || earlier == null ? new Bytes(this, false, 0) : earlier;
      next.unsent += part;
      next.last = sent == bytes;
      if (next != earlier) {
        sending.add(next);
      }
      if (priority == CAPTURE) {
        events.add(() -> node.schedule.sent(this, bytes - sent));
      }
    }

    @Override
    public void askForReceipt() {
      receipts++;
      sending.add(new Bytes(this, true, READ_BYTES));
    }

    @Override
    public void abort() {
      int aborted = tries;
      events.add(() -> {
        if (tries == aborted) {
          aborts++;
          tries++;
          sent = 0;
          // What an ordered link has accepted still crosses it, though nobody waits for the answer.
          sending.removeIf(it -> it.of == this && !inOrder);
          node.schedule.aborted(this);
        }
      });
    }
  }

  SimulatedLink(int nodeCount, double epoch) {
    this.epoch = epoch;
    nodes = Stream.generate(Node::new).limit(nodeCount).toList();
  }

  /** How far the logs that have not landed reach back on the node that has most. */
  double logsBehind() {
    return nodes.stream().mapToLong(it -> it.unlanded).max().orElseThrow() / logBytesASecond;
  }

  /** Gives each node another pipeline, which makes one commit of this length and then idles. */
  void addIdleNeighbour(double commitSeconds) {
    var neighbours = nodes.stream().map(node -> node.schedule.open(epoch)).toList();
    neighbours.forEach(it -> it.barrier(1));
    run(commitSeconds);
    neighbours.forEach(UploadSchedule.Epochs::committed);
  }

  /** Gives each node another pipeline, which has one record, and then idles until it is woken. */
  void addNeighbour(double neighboursEpoch) {
    this.neighboursEpoch = neighboursEpoch;
    nodes.forEach(node -> neighbours.add(node.schedule.open(neighboursEpoch)));
    wakeNeighbour();
  }

  /** Gives it a record. Its commits are two small writes. */
  void wakeNeighbour() {
    openRecordAt = Math.min(openRecordAt, now);
    neighbours.forEach(it -> it.active(neighboursEpochs + 1));
  }

  private void workForNeighbour() {
    double recordAt = Math.min(openRecordAt, committingRecordAt);
    longestNeighboursWait = Math.max(longestNeighboursWait, now - recordAt);
    double since = neighbourKeepsTime ? neighboursBarrierAt : openRecordAt;
    if (!neighbours.isEmpty() && !neighbourCommits && now >= since + neighboursEpoch) {
      neighbourCommits = true;
      neighboursBarrierAt = now;
      committingRecordAt = openRecordAt;
      openRecordAt = Double.POSITIVE_INFINITY;
      neighboursEpochs++;
      neighbours.forEach(it -> it.barrier(neighboursEpochs));
      writeForNeighbour(2);
    }
  }

  private void writeForNeighbour(int requests) {
    if (requests == 0) {
      neighbourCommits = false;
      committingRecordAt = Double.POSITIVE_INFINITY;
      neighbours.forEach(UploadSchedule.Epochs::committed);
      return;
    }
    var write = new Transfer(nodes.getFirst(), CHECKPOINT, COMMIT_BYTES);
    write.neighboursRequests = requests;
    write.node.schedule.add(write);
  }

  /** Gives each node another pipeline, whose tasks block at a barrier and never pass it. */
  void addBlockedNeighbour() {
    nodes.forEach(node -> node.schedule.open(epoch).barrier(1));
  }

  /** Ends the tasks, as a node does before it stops. */
  void stopTasks() {
    idle = true;
    nodes.forEach(node -> node.epochs.close());
  }

  /**
   * The writes under way lose their connections, and will never end. The attempt is given up with
   * its state, and another begins.
   */
  void hangAndRestart(boolean withdrawLogs) {
    sending.clear();
    answering.clear();
    for (Node node : nodes) {
      node.epochs.close();
      var _ = node.schedule.withdraw(it -> withdrawLogs || it.priority() != CAPTURE);
      long hung =
          node.schedule
              .running()
              .filter(it -> it.priority() == CAPTURE)
              .mapToLong(UploadSchedule.Write::bytes)
              .sum();
      node.unlanded = withdrawLogs ? 0 : node.unlanded - hung;
      node.epochs = node.schedule.open(epoch);
    }
    committing = false;
    awaited = 0;
    barrierAt = now;
  }

  void run(double seconds) {
    longestWait = longestNeighboursWait = 0;
    mostLogBytesInFlight = logBytesLanded = logObjects = aborts = receipts = 0;
    for (double end = now + seconds; now < end; now += STEP) {
      workForNeighbour();
      if (!idle) {
        work();
      }
      for (Node node : nodes) {
        node.schedule.advance();
        long inFlight =
            node.schedule
                .running()
                .filter(it -> it.priority() == CAPTURE)
                .mapToLong(UploadSchedule.Write::bytes)
                .sum();
        mostLogBytesInFlight = Math.max(mostLogBytesInFlight, inFlight);
      }
      settle();
      carry();
      answer();
    }
  }

  private void work() {
    longestWait = Math.max(longestWait, now - (committing ? epochBegan : barrierAt));
    for (Node node : nodes) {
      node.epochs.active(epochs + 1);
      node.gathered += logBytesASecond * Math.pow(nextNodesShare, nodes.indexOf(node)) * STEP;
      long size = Math.min(node.schedule.mostLogBytes(), LARGEST_OBJECT_BYTES);
      while (node.gathered >= size) {
        node.cut(size);
      }
    }
    if (!committing && now >= barrierAt + epoch) {
      epochBegan = barrierAt;
      barrierAt = now;
      committing = true;
      stateWritten = false;
      epochs++;
      nodes.forEach(node -> node.epochs.barrier(epochs));
    }
    if (committing && !stateWritten && now >= barrierAt + barrierTime) {
      stateWritten = true;
      for (Node node : nodes) {
        node.write((long) (stateBytesASecond * (barrierAt - epochBegan)));
        if (node.gathered >= 1) {
          node.cut((long) node.gathered);
        }
      }
      awaited += commitRequests;
    }
  }

  private void settle() {
    while (!events.isEmpty()) {
      events.removeFirst().run();
      if (events.isEmpty()) {
        nodes.forEach(node -> node.schedule.advance());
      }
    }
  }

  private void carry() {
    double room = bytesASecond * STEP;
    while (room >= 1 && !sending.isEmpty()) {
      double share = inOrder ? room : room / sending.size();
      for (Bytes bytes : inOrder ? List.of(sending.getFirst()) : List.copyOf(sending)) {
        double carried = Math.min(share, bytes.unsent);
        room -= carried;
        bytes.unsent -= carried;
        if (bytes.unsent <= 0) {
          sending.remove(bytes);
          if (bytes.read || bytes.last) {
            bytes.answerAt = now + timeToAnswer(bytes);
            answering.add(bytes);
          }
        }
      }
    }
  }

  private double timeToAnswer(Bytes bytes) {
    return bytes.read && !Double.isNaN(readTime)
        ? readTime
        : answerTime
            + answerSpread * random.nextDouble()
            + (bytes.read ? 0 : bytes.of.bytes / connectionBytesASecond);
  }

  private void answer() {
    for (Bytes bytes : List.copyOf(answering)) {
      if (bytes.answerAt > now) {
        continue;
      }
      answering.remove(bytes);
      if (bytes.isAwaited() && bytes.read) {
        bytes.of.node.schedule.crossed(bytes.of);
      } else if (bytes.isAwaited()) {
        landed(bytes.of);
      }
    }
  }

  private void landed(Transfer transfer) {
    transfer.tries++;
    transfer.node.schedule.ended(transfer, true);
    if (transfer.priority == CAPTURE) {
      transfer.node.unlanded -= transfer.bytes;
      logBytesLanded += transfer.bytes;
      logObjects++;
    } else if (transfer.neighboursRequests > 0) {
      writeForNeighbour(transfer.neighboursRequests - 1);
    } else if (--awaited > 0 && awaited <= commitRequests) {
      nodes.getFirst().schedule.add(new Transfer(nodes.getFirst(), CHECKPOINT, COMMIT_BYTES));
    } else if (awaited == 0) {
      committing = false;
      nodes.forEach(node -> node.epochs.committed());
    }
  }
}
