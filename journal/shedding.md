# Shedding capture

## The problem

Under a store that is too slow, the leader must keep captured epochs consecutive, and also have
capture back within two epochs of the pressure ending. Those pull against each other. The plain way to
learn that the pressure has ended is to record everything again, and if it has not, that epoch's
source logs queue ahead of the other operators' and break their run.

## Knowing when to come back

The first version came back as soon as no node's upload queue was behind. But once the sources are
shed and the rest fits, the queue is empty whether the store has a little to spare or plenty. And an
epoch's loss is reported only after the next has been chosen. Worked through, that gives two lost
epochs for each one kept, and never two in a row.

What does change when a throttle lifts is how long an epoch's last writes take. So the leader keeps the
median of that lag over the last nine healthy epochs, and brings the sources back when an epoch's lag is
within 1.5 times that plus 100 ms. A probe every 16 epochs covers a store that has become slower for
good. In the simulation, with room for the keyed operators alone, they are listed in over 85 of 100
epochs, and everything is listed two epochs after the pressure ends in each of 60 trials.

A full store at first came back by the same steps, and took three epochs on real processes, because
catching up looks like lag. Space says nothing about speed, so it now goes straight back.

## Knowing when to step down

Waiting for a log to miss its deadline is two epochs too late, so a log that is most of an epoch late
counts too. Late since when? Both were run with `faults/run pressure throttled`: 2 s epochs, 7 MB/s of
checkpoints, and room for half of capture's 4.2 MB/s. `#` is a whole capture, `k` one without sources.

| Late is counted from | Epochs under the throttle | Listed | Worst added delay to a commit |
|---|---|---|---|
| The barrier | `##kk..kk..kk..kk..kk..kk..kk..` | 16 of 30 | 3.6 s |
| The commit | `###............kkkkkkk......kk` | 12 of 30 | 5.8 s |

That is one run each, on a busy machine, and busier for the second. Counting from the commit was
expected to win, since it matches the deadline and gives longer runs. It does give them, but the backlog
that builds meanwhile misses its deadline, still has to be uploaded, and delays checkpoints past the
two epochs allowed. The barrier stayed.

A third rule came from 12 nodes sharing two saturated cores, where commits took longer than an epoch, and
one epoch in 21 had its source shed although no log was lost. Counting a log as late only while some
node reported a slow store gave 19 of 19 there. Under the throttle, though, it stepped down two epochs
later (`####.k..kk..kkk..kkk..kkk..kkk`) and delayed a commit by 6.8 s, against 3.5 s for the barrier
rule on the same build. A delayed record breaks a promise and a shed source does not, so it was dropped:
a pipeline whose commits fall a whole epoch behind may shed its sources, whatever the cause.

## A slow node is not a slow store

Shedding whatever the cause cost too much. On a loaded machine, `faults/run --rounds 2 --faults 14 --side-by-side 2 --no-trace --seed 2`
broke `FEW_GAPS`: a node that kept being paused for up to half a second cost six epochs in a row their source, and no log was lost.
`SlowNodeTest` stages two causes:

1. A slow commit makes the next barrier overdue, so it follows at once, and finds the slow node's logs "late" before they have had
   any time at all.
2. Sources then wait for a lag that was learnt in quieter times, or for 16 epochs.

| In the simulation | Before | After |
|---|---|---|
| One node of four holds up ten commits, and its logs trail by 0.4 s | `##kk..kk..kk##` | No gap |
| Three single slow commits on all nodes, which stay busy between them | `##kkkkkkkkk.kkkkkkkk.kkkkk` | One `k` each |
| Sources really do make logs late | Shed for 16, 16, 2 and 2 epochs | 2, 2, 4, 8 and 16 |

Counting from the commit, and waiting for a node to report a slow store, had both delayed records (above). Calling it a false alarm
when logs land soon after the commit was not built: on paper, the first throttled epoch looks just the same. What does differ is how
many nodes are late, since they share the store. So once half have reported, the others get a fifth of the patience from the commit.
One node with a narrow link of its own, or with most of the bytes, may therefore be relieved an epoch later than before.

For the second cause, the wait now starts at one epoch and doubles, unless a node reports a slow store or shedding the sources was
not enough. The last row's early returns came from a third fault: epochs that were late enough to cause shedding landed afterwards,
and were learnt as normal. They no longer are. Commits that stay slow on most nodes, with logs behind them, still shed.

Under the throttle the same epochs as before were listed at half of capture's need, with 3.0 s of added delay, and 0.85 gave
1.8 s. A first run at 0.85 missed, with 5.2 s. It started beside four other clusters and was 7.5 s behind before the throttle began,
so it also measured capture's need at three times the truth.

On real processes the failure is rare. `--only 'slow node'` cost no gap in 28 faults with the change, but none in 28 without it
either, so the evidence for the fix is the simulation's. The command that had failed passed, in one run.

## Since then

All of these rules were replaced when [logs learnt to wait](late-captures.md).
