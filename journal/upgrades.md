# Upgrades and the types of state

**Problem.** New code must run on old state, from a crash loop, and every capture must still replay: the old ones with the old code,
and the first new one from a snapshot that the old code wrote. Values carry no tag, and a large list is a tree whose leaves are
separate cells that do not say which list they belong to.

## When state is converted

| Option | For | Against |
|---|---|---|
| A version tag in each value | No pause | Untagged values exist, and no first byte is free in Avro. Every reader of a value, and the state digest, would have to know. |
| A version on each run, converted as cells are read | No pause, and nothing above the run reader changes | A leaf can't be converted without its owner, which may be in another run. Leaves would need tags of their own: a second mechanism. Versions must be chained, or a field that was removed and added again would depend on whether a compaction had run. |
| **Rewrite an operator's state as its tasks start** | Every snapshot has one schema. One function on whole keys serves upgrades, audits, fetches and kept tests. | The pause grows with the state. |

Only the last was built, so the others have no numbers. With four tasks on one node, the time from the command to the next output was
1.1, 3.2 and 10.5 s for 35 MB, 370 MB and 1.5 GB, against 1.1 s at any size with unchanged types: about 6 s a gigabyte, which more
tasks should divide. Only an operator whose types change pays. If tens of gigabytes an operator become usual, versions on runs for
plain values are the next step.

A tree's schema named its entries' types only by a fingerprint, so any change to them was refused. It now holds their schemas, as a
property of a field, where the comparison that decides "same bytes" does not look: 0.1.0's bundles still compare as unchanged.

## Changes that schema resolution would have let through

Listing what resolution does with each wrapper found four silent losses or wrong answers, each now converted or refused:

- Adding `expireAfter` or a list wraps the value in another record. Resolution would drop every old field and default the new ones.
- A second aggregate would start at zero in open windows, which is wrong for a minimum.
- A window's size is in no schema. It is now in the schema's `doc`.
- A renamed source would read its input again from the start.

## No last epoch

A rescale ends at a barrier. An upgrade that did so would never end a crash loop, and would let known-bad code publish once more. So
`Upgraded` itself ends the attempt, in the manifest's fold, and at most an epoch's input is read again. `stop` is the gentle way.

`Stopped` and `Resumed` are counted, and a request names the count that its client saw. Without that, a delayed repeat of a stop could
land after the resume, and the two would each keep finding work to do.

## Going back

The collector relies on a run never returning to the snapshots once it has left them; that is why a stale leader's sweep is harmless.
Pointing at old runs would break it, and a fork would depend on another pipeline's retention. So the client copies the runs under fresh
names, and the leader commits them as an epoch with no events, from entries that already existed. Replay, publishing and pinning needed
no new case. The cost is a copy on S3, and a gap in `captures`.

One thing did need a case. That epoch takes the number of the old attempt's open one, so the attempt believed it committed and would wait
two epochs for its logs. The first end-to-end test had 300 ms epochs and passed; rereading the attempt found it.

Jars follow the same rule: each upgrade stores its jar under a new name, so going back to an old jar can't race with its deletion.

## Getting off a broken sink

An epoch goes to the sink of the version that committed it, so a sink that refused for ever blocked every later version too, and pinned its staged output.

| Design | Why not |
|---|---|
| Unpublished epochs always follow `--out` | A planned move would split an epoch between two healthy places, or repeat part of it. |
| They follow once the old sink fails | A failure of a second would do the same, by chance. |
| A command that drops them | It loses data, and redirecting to a folder does as well while keeping it. |
| `--redirect OUTPUT` | Chosen |

The choice is part of the submission and is carried through later upgrades, because a version that never ran an attempt, as none does while the backlog is full, is
forgotten when the next replaces it. It works after `cancel` too, since that is what someone on call tries first. An upgrade without it used to wait for an attempt that could
not start; it now returns, and its status names the sink and the flag.

## What keys and aggregates mean

Two sums that changed places passed every check of types, and the open window added each to the other's total. A key function that began to lower the case
of its keys left the old state behind in the same silence. The code can't be compared, since any recompilation renumbers lambdas, so both versions are run.

| Records to try | Finding |
|---|---|
| Made up from the schema | They need no capture, but would refuse a harmless `strip()` for spaces that the input never has. Not built. |
| The consumer's log, whose rows have key and value | It needs no task, but after `mapValues` the value no longer has what the key was made from. Not built. |
| The producer's log, run from empty state | Chosen. It covers any steps before `keyBy`, and the sides of a join for nothing. |

An aggregate that changed but matches no other is let through, since that is what a fix looks like. Code that hangs is given 15 s and then counts as untried,
because an upgrade is how one gets away from such code.
