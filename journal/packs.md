# Objects that follow nodes

Times here come from a machine with two to four times more work than cores, and each is one run. [One section](#on-a-quiet-machine) has paired runs that were made later. Counts of requests hold anyway.

## The problem

A task cost about ten requests an epoch: a run, a share of a merge, an heir's read, a staged part, and five for its file. So `freshness.py` made 338 requests a second for `--freshness 1s`, and an epoch at a parallelism of 1,024 made 10,000.
Logs were already one object for each node.

## Options

| Option | Verdict |
|---|---|
| State and output in one object | Not built. A purge must delete an epoch's output while a later capture, perhaps a held one, uses that epoch's state. |
| A piece has a name of its own, and a pack an index | Not built. A piece's offset is known as it is added, so the pack's name and the offset identify it before the upload. The collector, which goes by names, then needed no change. |
| **A pack of state and a pack of output** | Built. |
| Small merges stay in the background | Rejected. Each task merges every fifth epoch, which leaves a fifth of the writes. |
| A small merge's run waits for the next pack | Rejected. The run might miss that pack's snapshot, and a pack could then return to the snapshots after leaving them. |
| **Small merges begin at the barrier, whose snapshot waits for them** | Built. |
| Pack the last part of a task that has cut several | Rejected. Its shared file could sort before its earlier parts. |
| **Join the small parts of one route into one file** | Built. The pack is laid out so that the file is one range of it. A line of a swept gap in such a file is named by file and number, and not by its id. |

A part that waits for its pack takes no room among the uploads. Otherwise it could hold the room that another task needs to pass the same barrier.

## A commit with no listing

| Option | Verdict |
|---|---|
| Read the last known boundary in place of listing | Rejected. A new leader writes the same boundary again, and if it stalls there it brings a deleted one back. |
| Keep each leader's first change for ever, and check nothing | Rejected. An ended pipeline must be left with two objects. |
| **Keep those until no epoch is left, delete them last, and read one's own last change after each create** | Built. That read compares the checksum, since another stalled leader may have used the number again. It also finds a restored store, so within a second of the last change no read comes first. |

What is left needs a pipeline with no epochs left, a leader that has stalled since before it ended, and a late duplicate of that leader's previous write.

## What each gained

`freshness.py epochs=fresh:1s`, with four nodes and a parallelism of 8:

| | Requests an epoch | Epochs a second | Requests a second | Dollars | p99, s |
|---|---|---|---|---|---|
| Before, on a quiet machine | | | 338 | 3,205 to 3,235 | 0.80 |
| Packs and shared files | 57 | 3.05 | 174 | 1,530 | 0.95 |
| And no listing, heirs that may lag, and epochs timed until their files show | 44 | 2.3 | 102 | 1,084 | 1.28 |

Of the last step, the heirs saved 11 reads an epoch, and the manifest 1.5 listings. Its p99 is worse, and we don't know how much of that was the machine. The median of 0.93 s suggests that epochs queued for the publisher.
So the shortest epoch now grows by the last one's queueing, up to half the target. That was run only in the simulation. In the same run the peak was 3.6M events a second, against 4.7M with a freshness of 10 s.

`many.py pipelines=40 nodes=2 heap=700m seconds=90`, in dollars a month without the controller's:

| | Manifest | State | Logs | Staged output | Folder | All |
|---|---|---|---|---|---|---|
| 0.4.0, 30 s | 105 | 36 | 17 | 9 | 88 | 258 |
| Before, 10 s | 164 | 135 | 52 | 12 | 106 | 472 |
| Now, 10 s | 70 | 59 | 52 | 12 | 121 | 314 |
| Now, 30 s | 21 | 19 | 17 | 12 | 121 | 190 |

In the new runs half of the publications were a pipeline's first, which costs more, and the 30 s run had a third more of them than 0.4.0's. The folder's protocol is unchanged, and is now the largest item.

## On a quiet machine

`freshness.py burst=15e6` ran on `3da67a49` and `3f26ae86` in turn, three times. Other changes lie between them too.

| | Before | After |
|---|---|---|
| p99 for 1 s on S3 | 0.81, 0.80, 0.78 | 0.84, 0.83, 0.83 |
| Its requests a second, where the target is 92 | 345 to 347 | 98 to 101 |
| p99 for 300 ms on the fast store | 0.27 to 0.29 | 0.25, 0.25, 0.24 |

## Misses

- **Width.** `width.py widths=1024` was bound by its cold start in all three runs. One lost nodes to silence and one committed nothing in time. The third showed its first output after 62 s, with a p99 of 34 s, and its lines were right.
  In a profile no one thing stood out: each task defines the pipeline, checks annotations, looks for plug-ins and writes a header as JSON, and the compilers take as much as the tasks. Carriers did not multiply.
- **Kafka.** A consumer of committed records waited 0.99 s at the median and 1.56 s at p99 for `--freshness 1s`, and got every line once. The broker, two nodes and the slow store shared three cores. Intents made 8 of an epoch's 15 writes.
- **A manifest of 10 TB.** With 327,680 runs in memory, a commit had 242 kB and took 0.35 to 1 s once warm. A whole list, as in every 32nd change, had 96 MB, and reading a summary took 3.4 s. Each of 64 nodes would report 1.5 MB an epoch.

## Wrong guesses

Two readers took a piece for a whole object, or a length for an end: the check before a restore, and the search of a gap's shared file. Existing tests caught both.

## Left to try, in order

1. A folder whose reader moves nothing needs two requests an epoch in place of nine.
2. Share what tasks derive as they start, for each node and attempt.
3. One Kafka transaction, and so one intent, for a node's small shares.
4. Keep each node's list of runs as an object, so that reports, commits and summaries hold only changes.
5. Pack the ledgers of followed folders, which still write a run for each task.
6. Compress staged parts, which are 137 of the bytes that a scan sends.
