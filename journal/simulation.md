# Simulating the control plane

## Blocking code under a seeded scheduler

The manifest and the collector are straight-line code that readers share, and the faults that matter
fall between two of their calls to the store. Running each piece of work as one atomic event would
hide exactly those. Rewriting them as callbacks would have given readers and leaders different code.
Real threads handed a baton are deterministic, but pay a context switch for each call.

The simulation runs them on the JDK's continuations, reached by reflection from test code only, and
suspends at each call to a store. A run of 45 simulated seconds of faults, with the recovery and the
clean-up after it, is cheap enough that 20,000 took 18 s on 16 shared cores.

## What it found

The first 200 seeds all passed, which proved nothing. Of 20,000, 39 failed, and the staged tests found
one more:

| Seen as | Cause | Fix |
|---|---|---|
| "storage is freed after the retention" (seed 306 at the time) | The leader of a finished pipeline was fenced by one that died at once. A new controller adopted the old leader, which had nothing to write, and so never found out. | An idle leader re-reads the manifest when the term changes, and at growing intervals. |
| "a purge ends only once its logs are gone" (seed 1822) | A purge was confirmed from the leader's own history. The failures ended with the same change. | A request that changes anything is answered only from a history read or written after it arrived. |
| "storage is freed after the retention" (seed 575) | An old summary landed after the last trim. | An ended pipeline is swept and trimmed again at growing intervals. |
| A full store left no captures at all | Each write of an expiry prompted the next, before any deleting had begun: a quarter, then a quarter of the rest, milliseconds apart. | A round must be swept, and 4 s pass, before the next. |

No seed has broken exactly-once output or torn a capture.

## What it missed

Real processes found that one node, cut off but still reaching the store, restarted pipelines that had
nothing on it (see [failover](failover.md)). The random runs passed, because needless restarts break
no invariant, and because a simulated cut stalled connections where real ones time out. A staged test
with those time-outs failed in 10 of 12 cases before the fix. Costs need their own assertions, which
is what `FailoverTest` and `StorageTest` are.

The engine is a model here, and listings are atomic. Those are left to the tests on real processes.

## That the checks can fail

Each of these was patched in alone, and run on seeds 1 to 2,000 at 3b0d6a3:

| Patch | Seeds that fail | Invariants named |
|---|---|---|
| The fence is ignored | 195 | a fenced leader writes nothing |
| A leader that loses a create believes that it won | 277 | only committed output is published; an attempt has one leader; five more |
| No boundary check after a create | 10 | only committed output is published; an attempt has one leader |
| A capture is listed before every node has reported | 1,188 | a capture is whole when it is listed |
| A node reports its logs before their upload ends | 1,884 | a capture is whole when it is listed |
| A capture's starting snapshot is not pinned | 1,143 | a listed capture is never torn |
| The collector ignores the pinned snapshot before a released one | 381 | a listed capture is never torn |
| Unnamed runs of the live attempt are collected | 70 | committed state is durable; a listed capture is never torn |
| Staged output is collected before it is published | 318 | staged output stays until it is published |

The boundary is the rarest, at one seed in 200, so `FailoverTest` also stages it.

## A long run

Seeds 100,001 to 350,000 took 10 minutes on 8 shared cores at 7113f78, and two failed (205020 and
222577). In both, a paused leader woke and deployed an attempt of a pipeline that had since been
cancelled and collected. Such an attempt can commit nothing. The check was wrong: it compared the
deployment with the newest history. It now compares it with the history at that attempt's own entry,
which also covers older attempts that it used to skip, and both seeds pass on the same code.
