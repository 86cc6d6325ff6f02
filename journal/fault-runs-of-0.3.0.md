# The fault runs of 0.3.0

This release brought late captures, publishing from the nodes, resting leaders, moves off sick nodes and new log formats. The harness was
read against the promises before it was run. Every failure turned out to be the harness's own, and none the product's.
[Guarantees](../docs/guarantees.md#results) has the final figures.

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

## The final campaign

A start on `2e5419a9` was stopped after two minutes, with nothing broken, because compaction and the reading of files had changed since.
On `49cf4eb7`, 23 rounds passed, and **round 19 failed** with `CHECKED`. The larger deck had dealt it "poison record" twice. The second rewrote the input of the first, which was
still crashing, and `submit` rightly refused the name. Each poisoned pipeline now has its own name (`2d578064`). No other round had that hand. Round 19 then passed with the same
faults and the same product, and the published figures count that run.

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

## What only other tests hold

The campaign does not hold these promises with real processes under faults:

- That a record is not delayed by two epochs for capture's sake. Only `faults/run pressure` measures delay, and it kills no node.
- That replay names the first divergent event. Every pipeline of the campaign is deterministic.
- The order of a merge of 64 channels, which `WideMergeIT` holds without faults.
- Resting leaders, which the simulation holds.
- Compressed output, a store on several servers, and an output folder that goes away.
- That the mark of an epoch in an output folder is durable before its files appear. The power-cut model follows only the manifest, its objects and the published files.
- That a gap gives a reason, in rounds with a retention of 20 s. A lost node's epochs become gaps after 20 s, and expire before the harness sees them so.
