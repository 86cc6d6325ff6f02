# Packets on many machines

## The question

On 64 machines the network's threads took 3.3 µs a scan, against 0.5 among four, and the store got 410 bytes a scan, against 273 from a lone worker.
What do packets cost there, how much of that do longer ticks and longer queues save, and what are the store's other bytes?

One machine can't say. Its loopback has no tunnel, no interrupts and no host that takes time, and a packet's cost depends on those. The packets follow the number of peers, so it takes all 64 workers, and enough servers that those don't limit them.

The second run asks what the new moves, ticks and credit give together, with a backlog and with live input, and whether still longer queues or less compiling help.
The third asks whether the whole is 1.5 times as fast as 0.7.0 on the same machines, in each of three pairs.

All runs had 64 workers and 32 MinIO servers of two cores each. They were virtual, their traffic went through tunnels on their own cores, and hosts took from 1% to 57% of a machine's time. Each figure is one run, and like runs differed by a quarter or more.
[The table](where-the-time-goes.md) has the result.

## Where the store's bytes go

Each request was noted, in runs of 512M scans at 33b6e8d8. These are bytes a scan.

| | Output | Logs | State written | State read |
|---|--:|--:|--:|--:|
| With a move at 19 of 21 barriers | 146 | 111 | 149 | 67 |
| With no moves, and 9 epochs | 146 | 100 | 105 | 1 |

**Nothing was sent twice.** We had suspected retries, packs and copies for heirs. A changed key is written once in each epoch, at about 100 bytes, so short epochs and a slow run write more for a scan, and every move ends an epoch early.
Flushes were about 72 bytes a scan, one merge 20, and the removals at the end 9. Heirs read and don't write. So the cure was fewer moves and more speed, and state is now 66 to 108 bytes.

We did not compress. A byte costs a worker about 8 ns in the tunnel, and we estimate that saving 40 of a cell's 100 bytes would cost about as much in the compressor.

## Ticks

A node had 2,400 packets a second each way, at any load. These runs had no moves, and the second also had longer queues.

| Tick | Packets in, a second | Network's thread | Tunnel and its kernel work | Tasks' ns for a scan | Seconds until 1M scans a second | Whole run |
|---|--:|--:|--:|--:|--:|--:|
| 32 ms | 2,370 | 8.5% | 20.5% | 6,260 | 9 | 99 s |
| 128 ms | 1,240 | 5.4% | 14.0% | 4,760 | 24 | 106 s |

So longer ticks saved a tenth of the cores, and a quarter of the tasks' own time, since they are woken less. But the run was no quicker, because it crawled at first. A tick of 250 ms saved under two points more.
Beating by the wall clock, so that all nodes' packets come together, saved nothing that we could see.

## The crawl

**Credit was a cause, where the model before this round had found it only a symptom.** That model began with credit. A queue earns what it took in the last second, and a producer stops at the first consumer that has none.
With one record of credit at each of 128, chance stops it after about a dozen, so each queue earns next to nothing, and stays so. It happens at a start, after any long stall, and when a producer comes to a node that had none. One such task holds all the others.

`WideStartTest` drives the real accounts over ticking links. These are the seconds until two producers reach 80% of their speed.

| Keys | As in 0.7.0, with ticks of 128 ms | Loans | Hurrying | Both |
|---|--:|--:|--:|--:|
| Even | Over 16 | 4 | 3 | 2 |
| 15% at one consumer, which changes with each batch | Over 16 | 9 | 3 | 2 |
| 30% | Over 16 | Over 16 | 4 | 3 |
| 15%, and a hurried packet takes 16 ms in place of 4 | | | 7 | 4 |

- **Loans** let a consumer have up to seven records on credit that the others are not using. We built only this at first, from a model with even keys, and the cluster then crawled for 35 s after one stall. A source's batch has one region's depots, so its busy key is not the next one's.
- **Hurrying** has a stopped producer flush the link, and has the other end answer at once for 64 ms. It does so only while the consumer's queue is short, so a slow node gets no more packets. No crawl has been seen since. It changes nothing but when frames arrive, so the simulations, whose wires deliver at any time, already cover it.
- **Rejected: a larger least credit, or credit by the consumer's speed.** Either lets slow records hold a barrier for a minute, or lets quick steps before a slow one multiply their queues.

With hurrying alone, busy keys' queues of 64 KB were always short of credit, and packets rose again to 1,900 a second. So among 64 nodes a queue now holds 2 s of work, and its window is four times as large. That took a run from 152 s to 132 s, and waits for credit on its way from 9 points to about 2.
Clusters of up to eight nodes have the queues that they had, and in those of under 32 a backlog's ticks have not changed. **The cost** is that a barrier can wait 2 s in each queue before a slow node, and that up to 16 MB can wait for one task.

## The slowest server

The workers then reached 20 to 25M scans a second, and the store became the limit. Names spread objects evenly, so a server that lost 40% of its time fell behind, commits took 23 s, and a keyed task that moved at such a barrier stopped everything for as long.

State and logs can have any name. They now skip one whose server is taking over a second, if another is twice as quick. A staged part is meant for the server that will have its file, and goes elsewhere once that is 4 s behind.
The file itself can't move, so a very slow server still holds up publishing. **The cost** is that the other servers fill sooner.

| Build | Longest commit | Whole run |
|---|--:|--:|
| Even shares | 24, 25, 11, 10, 8 s | 164, 141, 107, 152, 132 s |
| State and logs avoid it | 42 s | 173 s |
| Staged parts too, and the benchmark spares it | 9 s | 112 s |

**This does not show the gain.** Other changes lie between the rows, and the second met a server that lost 60 to 80% of its time. We also found only then that the benchmark's 63 waiting machines each listed a folder on that same server every second. They no longer do, in either release's runs.

## What else was tried or seen

- Leaving Amazon's SDK, its HTTP client and Jackson to the quick compiler changed nothing that we could see. They are about a fifth of the optimising compiler's work.
- The 22 s between the end of the input and the last timers are now 5 to 15. We changed nothing there, and suppose that they are the slowest node's.
- Publishing now trails a backlog's commits by 7 to 9 s, where it was 4.6, and its last commit by about 1 s. We left it alone.
- Small clusters should be untouched by hurrying and the longer queues. In three pairs in turn on an idle machine, four nodes were 6, 14 and 10% slower with them, while one build's own runs differed by 23%. In three pairs of two nodes that ran at the same moment, time and CPU were within 1.5%. We found no cause, and take the first for noise, but did not prove that.
- In one run, the background audit of an epoch of 512 tasks ended with code 3, which its JVM gives when its heap of 256 MB runs out. We did not look further.
