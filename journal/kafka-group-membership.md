# Only the current leader moves a Kafka group

## The problem

Each task wrote its offsets to the group as a non-member, which a broker accepts from anyone while the group is empty. A write that a proxy held until the pipeline had stopped
moved the group back, and the next job with `start=group` read records again. [An earlier attempt](bugs/late-write-moves-the-group-back.md) recognised late writes afterwards, and skipped records.

## The decision

Tasks no longer write. The leader joins the group as its only static member, then checks in the manifest that it still leads, and then commits as that member. Joining replaces the
member before it, whose commits the broker refuses from then on. After any failure the leader joins again, which also shuts out its own requests that are still on their way.
It leaves when the pipeline comes to rest.

| Option | Verdict |
|---|---|
| Tasks as members | Not built. A dead task holds up each rebalance, and every task would have to read the manifest. |
| Offsets in a transaction | Not built. Every input would need a transactional id and its ACL. |
| A thread that sends heartbeats | Not built. A commit counts as one. With epochs longer than the 45 s session, each commit joins again. |
| The leader as the only static member | Built. |

A first join waits for the broker's `group.initial.rebalance.delay.ms`, 3 s by default. The leader joins as the first attempt starts, so only a job shorter than that waits for it.
It first looks for other members and stays out if there are any, so that it takes no partitions from real consumers.

Offsets carry the pipeline's name. The last write leaves a higher offset alone only if somebody else wrote it, such as a fork that has carried on in the group.

## Tests

In the simulation, the model of a group now takes any offsets from its last member, where it used to keep the highest. Our first test paused a leader just after it had joined, and
passed with the check of the manifest taken out. Pausing it just before the join makes all eight runs of `LastCursorsTest` fail without the check.
