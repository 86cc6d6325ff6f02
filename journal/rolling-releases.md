# Rolling releases

## The problem

A trial of 0.4.0 as a company's platform found that a change of release stopped every node, paused output for 16 s, and could not be undone. The handshake demanded an equal wire version, and each binary wrote its own formats.

## Where the feature level lives

Only the last of these was built. The others were dropped on paper, for the reasons given.

| Option | What is wrong with it |
|---|---|
| The lowest release among the live nodes | It rises by itself when the last node restarts, so there is no time in which to go back. |
| An object `cluster/levels/N` | A raise that times out may land later, under a controller that has since admitted an old node. Each leader would also need one more read. |
| A field of the controller's term | A raise is a claim of the next term by the same controller. It either wins, and every later term copies it, or loses for good. It costs no request. Backups have no terms, so a restored store takes its first node's level. |

One race was left. A leader that has not heard of the raise may read a change of the new level, and then write a summary that claims the old one. So reading a manifest raises the node's level too, and the simulation checks that no old change follows a new one.

A raise restarts nothing, since 400 pipelines would restart at once. Tasks take the level from their assignment.

## Names on the wire

A table of explicit names would protect only the variants, and not their fields or enums. `WireNamesTest` instead lists every name, type and requirement that a message can hold, and compares that with a file for each released version.

## What the tests found

The simulation runs two releases as the levels 4 and 4 to 5. A node that was both leader and controller used to exit as soon as it had appointed its successor. The next controller had not heard of that leader, and replaced it 90 ms into its attempt. A stopping controller now waits a second after its last appointment.

`faults/rolling/run` builds a real later release by a patch. These runs had three nodes on three shared cores, 5,000 records a second and epochs of 0.5 s. Output was exact and no epoch was a gap in any.

| Run | Longest pause: forward, back, forward, raise |
|---|---|
| Beside a Maven build on the same cores | 1.78 s, **3.18 s**, 2.71 s, 2.21 s |
| Beside a second cluster, on a machine of 32 cores with a load of 60 | **3.30 s, 3.10 s, 3.57 s, 3.35 s** |

Both runs miss the bound of 3 s, and none has been made on a quiet machine. The longest pauses were not drains. They were the moves back onto a node that had just started, where the first barrier took about 2 s to commit. A profile of such a start had no hot spot: the time went on cold code throughout, and on collections of 90 to 280 ms.

## Left to try

- Have a starting node run a small pipeline during its 10 s of probation, so that its first attempt is warm.
- Keep the level in a backup.
- Let chosen pipelines prefer nodes of the new release, to try it on a few jobs first.
