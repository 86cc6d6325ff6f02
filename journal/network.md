# The network between nodes

Three nodes should cost little more a record than one. Figures are for parcel-eta on 30M scans, on pinned cores of a shared
Xeon virtual machine that was heavily loaded. Totals moved by 10% between like runs, and a profile's share for the network
by about as much, so smaller differences mean nothing. CPU is async-profiler's, summed over the nodes.

## Where three nodes lose

CPU-seconds at d4c656f, with everything recorded (`bench/run --nodes N --parallelism P --cores C`):

| Nodes, tasks, cores | Tasks | JIT | Network threads | Rest | All | Scans a CPU-second |
|---|---|---|---|---|---|---|
| 1, 6, 4 (two runs) | 49.9, 46.1 | 8.8, 8.5 | 0.1, 0.1 | 9.1, 7.6 | 67.9, 62.3 | 436k, 490k |
| 3, 6, 4 (two runs) | 48.9, 53.0 | 27.1, 28.5 | 4.3, 5.0 | 13.6, 15.9 | 93.9, 102.4 | 331k, 297k |
| 1, 64, 8 | 75.9 | 15.6 | 0.1 | 25.8 | 117.4 | 252k |
| 3, 64, 8 | 82.4 | 35.0 | 5.6 | 24.9 | 147.9 | 208k |

Three nodes reach 68% of one node's rate a CPU-second, and 82% at 64-way fan-out. **The guess was that the network would be
the difference. It is about a seventh of it** (150 ns a scan, and 190 at 64-way). Most is that each JVM compiles the same
code for 9 s. A compilation log showed a long flat tail: no method over 0.5 s, and 1.2 s a node for Netty and our framing.
Without the JIT's column three nodes are at 80% and 90%. That cost is paid once for each attempt, so a long run should come
nearer those; this was not confirmed on a longer input.

Of the network's 4.3 s in one such profile, 1.6 s was in `read`, `write` and `epoll_wait`, 0.8 s in making arrays and
copying into them, and 0.4 s in filling packets. The rest was spread thinly.

## Framing

A packet has all its frames' headers first and then their payloads. With a length in front of each frame, a decoder gathers
the whole frame before it is parsed, which can copy a batch twice. This way it waits only for the headers, and copies each
payload once, from the socket's buffer to the array that the task reads. Watermarks are differences within a packet, so a
batch's header is typically 5 to 8 bytes. Tasks only queue a reference, which cost 0.3 s at 64-way fan-out, lock included.

## When to flush

A quiet link sends at once. A busy one is flushed by a timer that its event loop sets for itself, so that producers don't
wake the loop. The network threads' CPU, in ns a scan, one run each, three nodes on four cores, capture off:

| Timer | Saturated, whole run | Saturated, 64-way | 400,000 scans/s, after 14 s |
|---|---|---|---|
| None (a delay of 0) | 171 | 175 | 962 |
| 1 ms after each flush (75945b1) | 156 | 171 | 635 |
| 4 ms after each flush | 143 | 163 | 342 |
| **2 ms, one grid for all links** (4b21654; a later build) | 143 to 158 | 187 (recorded) | **441** |

The timer was built for saturation, where it hardly matters: an event loop that competes for a core batches by being late.
It matters at everyday load, where a packet is small and costs a wake-up at each end. 4 ms is cheaper still, but a record
crosses two edges and the goal for its latency is 10 ms. Latency itself was not measured here. The grid is for nodes with
many links, which then wake once for all of them; three nodes can't show that.

Netty's pooled allocator with leak detection off took 4.24 and 4.34 s against the default's 4.75 and 4.29 s, so the default
stays. Native epoll was not tried: NIO runs on every laptop with no fallback to write.

## A link never reconnects

Resending after a reconnection needs sequence numbers, acknowledgements and retained batches, all on the hot path, to save a
rollback that the system must be able to do anyway. So an attempt's stream is bound to one socket, and when that closes both
ends fail the attempt; later traffic makes a new link. A batch can then never follow a lost one.

Both nodes of a pair deploy at the same moment, so they would usually call each other at once. Settling that in the handshake
can't tell a late rival call from a real reconnection. Instead the lower id calls when it deploys, and the higher only if it
has something to send first. If both still call, each writes on the socket that it had first, and either one's end closes both.

## What the proof covers

A challenge and response alone can be relayed: a local user who binds a dead node's port is called by the survivors, and can
pass the exchange on to a live node. The proof therefore covers the id of the node that the caller wants, which also keeps a
restarted node from being taken for its predecessor. The listener proves itself second, so a stranger gets nothing from it.
