# Checking 0.2.0's promises

The figures are in docs/reference/guarantees.md. This is what the check found on the way.

## One duplicate in Kafka

`faults/kafka/run faults --brokers 3 --seed 8` gave one line twice, in one of two runs. [kafka-torn-transactions.md](kafka-torn-transactions.md) has the cause and the fix.

While the fix was finished, ten runs of 12 to 20 faults passed, with one and three brokers and the controller within and apart; one more failed unchecked,
because a broker found its port taken. `sink` passed, with 24 kills of one broker and 12 among three. Seed 8 on three brokers passed on `e2f0909` and `b1a7116`, and on the
latter so did seeds 31 and 32 and `sink`. In a run of `sink` on `e2f0909`, a lane saw that its transaction had not committed in one partition, and nothing was lost.

## A controller that comes back too soon

A controller that loses most nodes holds off appointing, but stops holding off once some have joined again; and half is not most. If its cut heals
at about 4.5 s, a healthy pipeline gets a new leader. That was 2 of 327, and cost a restart and no gap. [The fix](failover.md#electing-through-the-store) came later.
Since then none of 643 has restarted, nor any of 38 in rounds that did nothing but cut the controller off.

## A false "diverged"

A test of large state ended with 40,000 timers a task falling due, over several epochs. `audit` called those epochs identical, and their bundles all diverged: "the emitted
watermark differs". A task's bundle held only the keys that had events, so it lacked the timers that were still due, which had held production's watermark back.
0.1.0 cut bundles in the same way. The harness never saw it, because it fetches only an operator without timers, and audits read whole snapshots. `370fd51` bundles one such
timer. In a run made to provoke it, 5 bundles diverged before; in each of six such runs after, all 26 were identical, whether of a task, a key, an output or a chain.

## A submit that fails and is taken

If every node died between taking a pipeline and answering, and none was back in about 10 s, `submit --wait` exited with 4 and said that no cluster was up.
The pipeline was in the manifest, and ran when they returned. That was once in 1,475 pipelines. Killing all nodes as the manifest appears, for 20 s, shows it on `9c22482`;
on `aec387a` the command waits and exits with 0, and round 9 passed. A `submit` without `--wait` can still fail for a pipeline that was taken.

## Sources shed on saturated cores

`FEW_GAPS` failed in no round of the campaign on `215fcb2`, in one on `f6f50a0` and in four on `9c22482`, always with a source "shed under storage pressure". The last two
commits record alike, and shed a ledger's source in 28 and 26 epochs, so between them it is chance which fault a gap falls on. `Shedding` has not changed since the first,
but the recorder has, and that campaign listed 99.7% of epochs against 99.6%. We can't say that shedding has not become likelier. In the one case that we traced, the handover lost
nothing, and the shed epoch was the one after the catch-up. The check's limits are as they were.

As a control, the six rounds that had failed by the product's doing ran again with half as many clusters to a core, which still saturated the cores. Five passed. Round 5 failed on the same fault, in which
a worker loses the store for 4 s and is not given up: its logs are late, and the sources are then shed for two or three epochs. That fault cost three gaps in two of three runs, so
load alone does not explain it. It is not fixed.

## Changes to the harness

- It compared a bundle with output that was not yet published, since a capture may be listed first. That failed round 7 on `f6f50a0`, by 0.1 s, and ended the round's audits
  before expiry. It now waits, and the round passed with that change.
- Staged output that is collected before the watch reads it is excused, since its published copy is held to the same checksum. At first that covered expired epochs too,
  which could have hidden a capture that had been torn while it was listed. Now it covers only gaps.
- On S3, the step "publishing" holds only the request that completes an upload. The one-off runs below strike the others.

## The harness on starved cores

With a load of 150 on 12 to 20 cores it reported three things.

- A torn commit. Two epochs in a row were gaps, so the first's runs were rightly collected before the watch, 3 s behind, read them. It now
  polls sooner, and calls that case `CHECKED`, which still fails.
- A bystander restarted. The balancer had moved it. We first excused any logged order to move, but an order can come to nothing and would then
  hide a real restart. Only a move that the manifest shows is excused.
- Gaps during a drain and a purge, which were a source's logs being shed. That check is unchanged.

## One-off runs

A script, not kept, ran three nodes with TLS, on a directory or on three MinIO servers as one store. Its pipeline read a followed CSV folder with new,
idle and deleted files and bad rows, and had a lookup, a broadcast table, a hash chain and windows. A reader moved every output file away. It killed,
paused or terminated nodes, killed a store's server or killed the command, around `fork`, `upgrade --from-epoch`, `rescale`, `drain`, `stop`,
`dead-letter`, `purge`, racing upgrades and a blocked output folder. Eleven runs of 280,000 to 620,000 records, two of them on `215fcb2`, found no line lost,
doubled or wrong, and every audit was identical. A fault was timed by the clock or by a node's log, so many landed just before or after their command.

A second script, not kept either, ran three nodes of 64 MB on `f6f50a0`, and compared every line with a model: hash chains, lists, maps, removals, timers and sliding windows.
It then audited every capture, and replayed bundles with the store gone. All was right, and all identical.

| What | Runs | Faults | Notes |
|---|---|---|---|
| A reader takes every file from an S3 folder | 2, and 2 on `9c22482` | 94 | A proxy held a listing, an upload's start, part or completion, or a mark's write or deletion. The leader was killed or paused, or the reply lost. No file came twice. Up to three unseen uploads were left. |
| Followed files come and go, in a directory and on S3 | 2 | 38 | 1,420 files were deleted after their commit. Of 16 deleted sooner, before a kill, 14 stopped the pipeline by name until they were put back, and 2 had been committed. |
| 500 MB of state | 1 | 15 | Kills, empty disks, pauses and rescales |
| 0.1.0 is killed as files appear, and this release resumes | 2 | 5 | Its captures, and a bundle that it had cut, replay. |
| The output folder goes for good, and is redirected | 1, and 1 on `9c22482` | 6 | The leader was killed around each `upgrade`. |

The same runs on four earlier commits found the false "diverged", and nothing else in the product. Four of them failed by the script's own faults, such as
asking for an audit once every capture had expired.
