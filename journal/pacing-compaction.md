# Pacing compaction

**Problem.** After 3 TB was loaded quickly, merges took 70% of the nodes' processors for as long as we watched, though nothing waited for them.

A pace must not slow a pipeline that is still writing fast. That was measured on parcel-eta with state ten times its memory, on four cores of a
machine that was busy with other work, in turn:

```sh
bench/yardstick gen --out IN --scans 12000000 --scans-per-event-second 40000 --depots 10000
REPRISE_JAVA_OPTS="-Xmx192m -Xmn64m" bench/run --in IN --memory 128m --disk 2g --work /dev/shm --no-check
```

| Long merges get | Thousand scans a second | Cores in use |
|---|---|---|
| All that they can use | 238, 218, 217 | 3.8 |
| 15% of the cores, growing to all as a task's layers pile up from 8 to 16 (41cc0842) | 193, 173 | 3.4, 3.0 |
| **Eight times what the node flushes, and 15% of the cores beyond that** | 211, 255 | 3.8 |

We had expected the pile of layers to be signal enough. It comes too late: cores stood idle, presumably while tasks waited for merges that had
been resting. Flushed bytes say at once how much merging is called for, and stop saying so when the load ends.

A merge's first four runs are never held back, since short merges are what keeps layers few. The share is of the merging threads' own
processor time. Counting wall time would charge a merge for waiting on the store, and all but stop it.

The gain itself is not measured: the 3 TB load was not repeated, and only a unit test holds the share.
