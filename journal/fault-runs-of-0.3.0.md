# The fault runs of 0.3.0

This release brought late captures, publishing from the nodes, resting leaders, moves off sick nodes and new log formats. The harness was
read against the promises before it was run. Every failure turned out to be the harness's own, and none the product's.
[Guarantees](earlier-figures.md#faults) has the final figures.

## An early campaign, three rounds to a machine

On `c079bc29`, with load averages of 50 to 100 on 8 cores, rounds 3, 15, 21 and 23 failed, all in "drain while logs wait".

| Finding | Rounds | Cause |
|---|---|---|
| `RECOVERS`: a move waited for logs | 3, 15, 21, 23 | The fault's 20 s began before the `drain` command's JVM did. |
| `FEW_GAPS`: 3 or 4 gaps with no reason | 3, 15 twice, 23 | Logs were refused for longer than the round's 20 s of retention, so their epochs were listed and expired at once. |
| `ISOLATED`: the bystander restarted | 23 | A move to even out load was under way as the fault began. |

Nodes don't log a drain's arrival, so the evidence is indirect. The first move of any pipeline off the node came 22 to 36 s after the command was started,
and until shortly before it the drained node was still being given new attempts. The drain then ended within 4 s. In round 15's second drain, logs were
refused for over 20 s without the first finding, so the harness's own watching thread must have started late too.
The request now goes from the harness's process, with the same 20 s and no gap allowed. "Rescale while logs wait" had the same flaw, and took 20 s once.

In round 23 the leader logged its handover 0.25 s before the fault began, and the next attempt started 0.4 s after. The harness counted the handover as
old and the attempt as new. It now counts a handover only once the attempt that it leads to has begun.

Round 1 failed too, because a thread dump was asked of a slow `audit` by hand, and landed in the JSON that the harness reads. Those audits took
over 9 minutes on the saturated machine. With a machine to itself, a whole round takes 4 to 8.

## Tests that had become too kind

| Test | What it let through | Now |
|---|---|---|
| The fault `hold` | Any answer that said "nothing to hold" or "Already expired" | Each answer is held to the manifest. No run has drawn a refusal yet, so only `HoldCheckTest` exercises those cases. |
| `flapping` | It refused only logs, so checkpoints never stalled. | Each spell of refusal ends with five epochs of the old throttle. |
| Sick nodes | Any number of gaps | Two, as for other faults. None was seen. |
| `PublishingTest` | It no longer published through a server that accepts a second completion. | It does again. |

The first try at `flapping` throttled during the last five of the nine refused epochs. The stalled epochs then wrote too few logs to fill the nodes' room,
and the first spell had no gap. With the throttle after the nine, over 44 epochs, every spell has seven.

A second reader then went over these changes. 44 epochs left capture two more epochs to resume in than it had before, so the run now has 42.
`PublishingTest` had lost its check that a claim leaves only the owner's object, and has it again. Two weaknesses remain. With the drain sent from the
harness's process, logs wait for less time before the move. And no fault makes logs wait beyond their retention on purpose, which the harness would count as a gap.

## The campaign before kernels

A start on `2e5419a9` was stopped after two minutes, with nothing broken, because compaction and the reading of files had changed since.
On `49cf4eb7`, 23 rounds passed, and **round 19 failed** with `CHECKED`. The larger deck had dealt it "poison record" twice. The second rewrote the input of the first, which was
still crashing, and `submit` rightly refused the name. Each poisoned pipeline now has its own name (`2d578064`). No other round had that hand. Round 19 then passed with the same
faults and the same product, and the figures count that run: 528 faults of 122 kinds, 18,244 of 18,277 epochs listed, and no commit over 2.7 s late under pressure.

Three refusals were added afterwards, to `upgrade`, `purge` and `submit`. On `9d7468c0`, 14 faults that use those commands passed, on both stores.

On four machines, the node that lost the store did so before the first commit, so no committed epoch's logs were waiting on it. The campaign covers that case on one machine.
A pipeline that had ended two minutes before also went through a power cut of all four nodes. `status` still answered for it, and `purge` emptied its store.

## Recovery seemed three times as slow

Tasks ran again 1.4 to 1.7 s after a kill, where 0.2.0 had published 0.4 to 0.6 s. Both builds were then run on the same machines, once each.
The table has seconds until tasks run again, as the range of the medians for leader, controller and worker, and then the longest.

| Machine | Fault | 0.2.0 | 0.3.0 |
|---|---|---|---|
| First, 18 of each fault | Killed | 0.9 to 1.6, 2.2 | 1.4 to 1.7, 5.6 |
| First | Silent | 4.9 to 5.8, 6.0 | 5.2 to 6.6, 8.3 |
| Second, 12 kills | Killed | 1.7 to 2.3, 2.5 | 1.9 to 2.6, 3.1 |

So most of the difference is the machines. But 0.3.0 is somewhat slower in all three rows, and on the first machine its slowest recoveries and its catching up
are much slower: up to 15.4 s, against 8.4 s. The cause has not been looked for.

## The campaign with kernels

Kernels, seats that survive a loss, earned credit, checkpoints that go before a backlog and parts sent from memory all came later, so everything ran again on `3d5efdda`.
Four runs at a time had 7 cores each of a 32-core machine, whose load average was 40 to 106. Rounds 16, 18 and 20 to 23 ran on a machine of 8 cores, the four on a directory two at a time.

23 rounds passed, and **round 6 failed** with `CHECKED`: "the step upload-state never came". On a directory, the harness waited for a state file in one attempt's folder for one epoch.
A second into the fault, the ledger moved from two nodes to four at a barrier, as it should, so the next attempt ran that epoch. It committed 48 more epochs while the harness waited.
The harness now looks in later attempts too (`2ed6bb35`), with the same limit, and a second reader found that as strict. Round 6 then passed with the same faults and the same product.

The round under `strace` and all nine scenarios of pressure passed at the first try. The latest commit under the throttle was 3.1 s late, which is nearer the limit of 4 s than before. One run on fewer cores can't say why.

Kafka passed with one broker and with three, both before and after the change below. Each run had one or two gaps, where the earlier ones had none. They had about 1.4 to 2 times the faults, with new kills
at a commit, but the gaps were not traced to those.

A short run with the kernels' debug log showed what the campaign covers. All of parcel-eta runs on kernels, and so do the ledger's source and its `post`. The ledger's `chain` has none, because it calls
`AtomicBoolean`, and nor do the sources `orders` and `payments`.

### Recovery times

`faults/run --timing` ran once, as the guarantees give it, on the machine of 8 cores with nothing else. Every promise held. Times are the median and the longest in seconds, of the five or six faults of each kind that were timed.
They are shorter than those above, but from another machine, so they don't show how much the changes gained.

| Fault | Tasks run again | First new commit | Caught up |
|---|---|---|---|
| The leader's node is killed | 0.7, 1.4 | 1.6, 2.1 | 1.6, 2.8 |
| The controller's node is killed | 0.8, 2.4 | 1.7, 3.9 | 1.7, 6.1 |
| Another node is killed | 0.4, 0.9 | 1.3, 1.7 | 1.3, 2.4 |
| The leader's node goes silent | 5.7, 6.7 | 6.6, 7.9 | 8.1, 10.1 |
| The controller's node goes silent | 5.0, 5.8 | 6.0, 6.7 | 6.4, 8.2 |
| Another node goes silent | 5.5, 6.0 | 6.2, 7.2 | 7.2, 9.3 |

### A check that had become too wide

A Kafka lane had begun to accept a transaction that starts anywhere between the epoch's marker and its own first record, for Redpanda's sake. A reading found that this also accepts a predecessor's hanging
transaction in that range, whose records the commit would then double. That takes a late write to a broker that does not verify transactions, or an end offset from a deposed leader, so no run had met it, and we did not stage it.
Kafka has equality again (`9a0bdad6`). The range is left for Redpanda alone, where it is untested.

### Tests that changed

None of the harness's limits moved, and it gained faults. Of the other tests, those for `try` were rewritten with it, and nothing now checks its note on older epochs that it left out. `OnCallOperatorsTest` no longer checks that `keep` asks for a review of the approved lines.
`SamplesTest` now tells a chain how far back to go, so it no longer holds the default to the samples. The rest follow changes that were meant, such as numbers in quotes.

### Repairs through kills

The harness has no repairs, so a script ran them on three real nodes and a directory store. `Tolls` read a growing file with a wrong parameter, for about 24,000 records in each trial. The script killed the leader, another node, all nodes, or all nodes and the command, once during
`repair --stop` and once during `upgrade --repair`. It struck the second as the first copied state file appeared, or one of the next three manifest entries. It then resumed the pipeline, and compared every line with a model of each outcome.

| Commit | Trials | `repair` was struck | All of the repair | None of it | Anything else |
|---|---|---|---|---|---|
| `3d5efdda` | 12 | Within 0.5 s of saying that it stops the pipeline | 11 | 1 | 0 |
| `9d595c78` | 6 | 0.3 to 1.2 s after it was started | 6 | 0 | 0 |

In five trials the command was run again before resuming. The one with none of the repair had lost its command while it copied state, and was not among those. `upgrade` refused the folder of a `repair` that was killed, and every audit was identical.
Ten earlier trials also came out whole, but the script often struck too late in them. No kill left a gap in a repair's range, so that refusal was not met, and nothing was run on S3.

## What only other tests hold

The campaign does not hold these promises with real processes under faults:

- That a record is not delayed by two epochs for capture's sake. Only `faults/run pressure` measures delay, and it kills no node.
- That replay names the first divergent event. Every pipeline of the campaign is deterministic.
- The order of a merge of 64 channels, which `WideMergeIT` holds without faults.
- Resting leaders, which the simulation holds.
- Compressed output, a store on several servers, and an output folder that goes away.
- That the mark of an epoch in an output folder is durable before its files appear. The power-cut model follows only the manifest, its objects and the published files.
- That a gap gives a reason, in rounds with a retention of 20 s. A lost node's epochs become gaps after 20 s, and expire before the harness sees them so.
