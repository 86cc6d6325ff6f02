# Late is better than absent

## The problem

A log that had not landed two epochs after its commit became a gap, and the leader shed first the sources and then everything. So
trouble erased its own evidence. With default settings and a long backlog, 0 of 6 epochs were whole on a machine's own disk, and 1 of 8
on separate machines. A node's short loss of the store cost three gaps. The promise bounds the delay of records, not of captures, so
the deadline protected nothing. [The earlier entry](shedding.md) has the rules that this replaced (e1d09c8).

## Who remembers a late log

Once a log may be minutes late, it must outlive its attempt and its leader, or every move would either wait for it or lose it.

| Option | Verdict |
|---|---|
| An attempt ends only when its logs have landed, as before | A drain, a rescale or a crash would hold up records for as long as the store is behind. |
| A new leader asks the nodes | It does not know which. A node that can't reach the store, which is the one with logs waiting, is not even in the roster. |
| Each node writes a receipt to the store | It would also save a capture whose leader dies between the last log and the listing. But it adds a write or a format, and a leader would still have to ask whether a missing receipt is coming. |
| Nodes offer what they hold, by way of the controller if need be | Chosen. The leader keeps no list of holders, and its answer has only facts that no later history undoes, so a stale leader's is harmless. |

Only the last was built. It had one consequence that we nearly missed. A leader on a full store used to delete an epoch's logs before
its gap was written, which was safe because a new leader made a gap of every open epoch. Now a new leader may list it. So logs go only
after a durable gap, for which the reserve may be spent, or before the epoch's commit has ever been proposed. The simulation checks that
at every delete.

## A backlog of logs is a new enemy of checkpoints

The old rules were tuned for logs that are given up when they are late. Now they are always there, ready to take the link.
`faults/run pressure throttled` has 7 MB/s of checkpoints, 4.5 of logs, 2 s epochs, and a link for the checkpoints and half of the logs.
A record may wait 4 s beyond its epoch. Each row is one run, on a busy machine, and every epoch was whole in all of them.

| Rule | Longest wait |
|---|---|
| After a slow checkpoint, logs wait from each barrier until its commit | 11.8 s |
| Also start again one at a time, in objects that take a quarter of a second | 2.0 s |
| The same, on cores so starved that logs went uncompressed, at 8.5 MB/s | 4.2 s |

We had expected the first to do. But in the half second between a commit and the next barrier each node started eight objects of 3 MB,
and a write that has begun can't give way. The late commit made a longer epoch, and so larger objects. In the third row the miss came in
the throttle's fifth epoch, probably from objects packed before anything was slow; once those had gone, no record waited more than 2.3 s.
That onset is the weak point that remains.

Small objects are used only while checkpoints are slow, since [an earlier try](upload-back-off.md) found that they slow a disk whose time
goes on syncs.

## Bounded input

With strict priority, a batch job whose output fills the disk would starve its logs until the room ran out. None of its records is due
at any time, and it is not finished until its captures are listed, so past half of the room its logs share the store. An unbounded input's
never do: it could fall behind for ever to protect capture. For the same kind of reason a node whose store is a directory on its own disk has no
disk room by default, as each log would cross that disk three times. Both were settled by argument, and the alternatives were not timed.

With defaults and packed logs, a backlog of 300M scans on 12 cores wrote 19 GB of logs in about 75 s, and every epoch was whole. That disk takes
2.3 GB/s from `dd`, so the run says little about one that takes 420 MB/s.

## Shedding

The level without sources is gone. Packed lines are under a third of the bytes, and running new code over history needs whole epochs.
What is left is a thermostat on the fullest node's room: off at 90%, on at 50%. It needs no count of epochs, no learnt lag and no probes.
`#` is a whole capture, `k` one without its source, and `.` a gap.

| Under the throttle | Epochs |
|---|---|
| Before | `##kk..kk..kk..kk..kk..kk..kk..` |
| Now, with 16 MB of room a node | `#######......######.....#####.` |
| Now, with the default room | `##############################` |

## Faults

On real processes, one of each: pausing or draining a leader or a worker with three epochs waiting, a rescale, and either of them losing
the store for 10 s all cost no gap. Killing one cost the three that waited. Five damaged files on a node's disk cost two epochs, and no
listed capture failed to replay.

## The window

Eight uploads of 8 MB can't pass about 600 MB/s to Amazon. The window now grows to 32 while at least half of it is in use and uploads are
prompt, and drifts back otherwise, so that a quiet node does not meet trouble with 32. That figure is calculated; it was not tried on Amazon.

## Pools of buffers

Of six pools, two were one idea, heap arrays that would outlive young collections, and now share `SpareBuffers` (8a58935). Kafka's is the same
idea again, but that module sees only the public API. The three native ones differ in the one thing that each is for: state's pages are
freed when the engine closes, chunks are counted against a budget, and a copy's buffer is any size and freed when no copy is under way.
