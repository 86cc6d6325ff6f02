# The commit protocol and the manifest

## The problem

A leader's write can fail, succeed without saying so, land half a minute late, or lose to a rival,
and a leader can stop between any two steps. The usual shape, a queue of things to write with a
handler for each way that a write ends, has a case for every pair of those.

## A leader with no queue

The manifest folds into one immutable `History`. On every event the leader compares that with what
its attempt, publisher, housekeeper and clients want, and appends the difference as one change. A
failed write needs no handling: the next step proposes again at the same number, so at most one of the
tries can land, and whichever does is simply the next history. Clients' requests work the same way
(refused, holds already, or needs an entry), which made them safe to repeat with no table of request
ids. Entries that are ready together share a write for free.

Two things may not be recomputed between tries, and both are about a write that may still land:

- A capture's verdict is fixed once made. Otherwise a full store could have the leader give up and
  delete logs that its own earlier, unanswered write goes on to list.
- An attempt is deployed only by the write that is known to have started it. If that is in doubt, the
  leader starts another.

The fence is on every change, not only on `AttemptStarted`. A finished pipeline has no attempts, but
its leader still writes holds and expiries.

## Reading one epoch out of 8,640

These were weighed, and only the last was built:

| Way | Why not |
|---|---|
| Binary search over the changes | About 15 reads in sequence, and a hold leaves holes once changes are trimmed. Listing captures still needs them all. |
| A summary with snapshots and logs in it | It grows with tasks times runs times epochs. |
| Sealed pages of 256 epochs | Expiry and holds change old rows, so it needs a second index for those. It is the next step if short epochs with long retention matter. |
| A summary of one short row an epoch, pointing at the changes | Chosen. |

Summaries come every `max(16, rows / 128)` changes, so their cost for each change does not grow with
the retention, and a reader fetches the tail in parallel. In `ManifestTest`, one epoch's logs and
snapshots out of 8,640 take 43 reads: the summary, a tail of 40, and 2.

## The trim boundary

A paused leader can re-create a change that has been trimmed. The first idea was to check, after each
create, that the summary which the writer started from still exists. That is one small read in place
of a listing, but a late duplicate of that summary's own write would bring it back and pass the check.
A boundary that only rises, found by listing, can't be undone by a late write. It costs a listing on
each commit. It also needed the directory store to rescan when an entry vanishes during a listing, or
a listing could miss both the old boundary and the new.

Without the check, 10 of 2,000 simulated runs publish output that never committed or give an attempt
two leaders.

### A listing is not a snapshot

The contract test for that rescan ran on MinIO too, and one day failed there. With MinIO on two crowded cores, 16 of 15,179 listings
showed neither the old boundary nor the new; on free cores, none of 39,692. So a stale leader whose check overlapped a later trim could have
believed its commit.

| Way | Why not |
|---|---|
| Never delete a boundary | About a hundred more objects a day for each pipeline, all listed at each commit |
| Keep the last 16 | It holds only while a listing is faster than 16 trims, and an ended pipeline must be left with two objects |
| Always list twice | Twice the requests, and still a matter of timing |
| Believe "no boundary" only while the first changes are there | Chosen. It costs a second listing only until a pipeline's first trim. |

A trim now deletes older marks, then change 1, then the rest. It first deleted the first nine side by side, which one that died half way could
leave looking whole; and a fork committed in change 1, so that all nine could be retained. A fork now waits for change 2.
Whoever could re-create a change therefore can't be shown an older
boundary, or a whole beginning. What is left needs a second accident inside the same race: a late duplicate of an old boundary's write, or of a first change's.

## Collecting garbage

Mark and sweep would read every retained snapshot. Reference counts would have to be stored. Neither
is needed, because the snapshots that name a run are consecutive: when a snapshot is released, its
runs are garbage unless the nearest pinned snapshot on either side has them. That is three reads.

Logs, staged output and the leavings of dead attempts are judged from their names in one listing,
which also catches a zombie's late upload. A run of the live attempt that no snapshot has named can't
be judged at all, since a compaction may still be about to use it, so the state store deletes those
itself.

Every rule is monotone (once garbage, always garbage), so the collector needs no fence.
