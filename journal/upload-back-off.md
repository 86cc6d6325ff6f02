# Making capture give way

## The problem

Checkpoints and captures share a link and a store, and TCP shares those evenly. Capture must use what is
spare and no more, though a node sees only its own traffic. Backing off too little delays records.
Backing off too much loses captures on a store that had room.

## First try: delay alone (2c88b8b)

An upload was slow after 250 ms and three times what the best recent speed predicted. Capture waited while
a checkpoint was slow, and a slow upload halved its window, down to a quarter of one stream.

It failed at once under `faults/run pressure throttled`: with 8 MB/s for checkpoints that needed 5.9,
only 24 epochs of 2 s committed in about 150 s. On a narrow link the best speed is itself measured in
company, so nothing looks slow. An epoch's logs and its checkpoint start together at the barrier, a late
commit makes a longer epoch, and that makes a larger checkpoint. The recorder made it worse: it stopped
compressing when its memory filled, which is just when bytes were dearest.

## Second: strict priority at the barrier (7e1eee2)

Capture now starts nothing while a checkpoint that someone waits for is under way. Output staged in
mid-epoch got a lane of its own that holds nothing back, since at full speed there is always some. With
that, and compression kept on, the worst record waited 3.5 s beyond its epoch, against a limit of 4.

Then the main benchmark lost two epochs of three on a directory, while `dd` got 985 MB/s from the same disk
and the pipeline needed 450. Stalls of a few hundred milliseconds, from syncs and busy cores, had closed the
window. And a recorder past half its memory cut 1 MB objects, each with its own sync, so falling behind
made it slower.

## Third: a second's grace, and one stream at least (9a9ad05)

Both causes were changed together, and the same run then listed every epoch. What the patience costs was
measured on the queues alone: one node writes a 32 MB checkpoint every few seconds, while three others
send captures without pause, all through one 50 MB/s link to MinIO. Seven checkpoints each:

| The other nodes' window | Checkpoint, s | Capture, MB/s |
|---|---|---|
| No captures | 0.67 to 0.72 | 0 |
| Fixed at 8 | 4.6 to 4.7 | 45 |
| 250 ms, down to a quarter of a stream (7e1eee2) | 0.68 to 1.3 | 32 |
| 1 s, down to one stream | 1.4 to 2.3 | 42 |

The eager rule protects a neighbour better. The patient one stayed, because a lost capture on a healthy
store is the common harm, and within a pipeline the leader's shedding does the rest.

The same commit withdraws the logs of an epoch that has become a gap. At saturation the recorders hold
gigabytes of them.

## At saturation

`bench/run --store minio --store-limit`, 30M scans, one run each, on a busy machine. `#` is a whole
capture, `k` one without sources.

| Set-up | Capture off | On | Lost | Epochs |
|---|---|---|---|---|
| 2 nodes, 2 cores, 2 s epochs, 230 MB/s; to the last commit | 46.5 s | 51.8 s | 10.2% | `######.k...k#.........kk` |
| 3 nodes, 4 cores, 3 s epochs, 300 MB/s; to the last verdict | 25.6 s | 34.4 s | 26% | `##.......k#` |
| The same at 200 MB/s, with the eager rule | 34.5 s | 37.8 s | 8.7% | `#...........` |

So the 10% is not held at saturation. In the first row the nodes were short of CPU, not of link (102 CPU
seconds against 93): an epoch costs as much to record whether or not its logs arrive, and six were
recorded for nothing. The leader learns of the overload two or three epochs late. Judging it from the bytes
queued and the rate at which they drain, before any log is late, is the next thing to try. The second row
also counts the wait for the last logs, which is why the benchmark now prints the last commit too.

## Letting logs pass a quick checkpoint

With 64 tasks an operator, a recorded node's peak memory is 550 MB above an unrecorded one's, and we blamed the logs that wait through each
checkpoint. 3402090 held them back only for a checkpoint that would take over 100 ms at the speed of the latest large upload. On a narrow link
that is the old rule, and on a fast store it is no rule.

It failed `faults/run pressure throttled`: a record waited 5.8 s, against a limit of 4. The throttle's first epoch still had the old
speed, so its logs went out beside the checkpoint and landed in time, and shedding began an epoch later (`###kk..`). Reverted (af668e9), the
same build gave 3.3 s, and the build from before gave 3.7 s beside it. Those are single runs. Peak memory had fallen only from 2,105 to 1,955 MiB, so the
guess about it was mostly wrong as well.
