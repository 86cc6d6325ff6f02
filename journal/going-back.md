# One way to go back

## The problem

In 0.6.0 a node put a table back by itself. That writer had its own publisher, numbered its epochs by the clock, and needed its own fence. What a place should hold was then inferred from URLs and from relatives' manifests. Five open bugs of class A came from that, and each earlier fix had given the second writer one more of the first one's protections.

## The rule

Only a committed epoch changes a place, and the pipeline's own manifest says what that place must already have. A node only compares. The command stages the difference, and the leader commits it with the epoch that the step back, fork or restore makes. That epoch's `Amendment` has the staged parts, and the earlier writers' epochs on which they build.

## Choices

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Where do the parts go? | In an entry of their own. | In a task's snapshot, as a repair's do. The epoch's plan is the old one, so it may lack the output or have other columns, and a step back to epoch 1 has no snapshots. A topic's messages are also in their published form already. |
| How does a running pipeline step back? | It is stopped, the place is read, and the request holds only if nobody has resumed it. | Adding the waiting epochs' rows to what the place holds. That needs no wait for the output, but fails for a waiting rewind or repair. A command that also redirects now makes the redirect first. |
| For how long must a fork's expectation be kept? | Until its first epoch is out. A table notes that epoch even if it is empty, and can't lose the parent's epochs without losing it too. | For ever, with a walk up the ancestors. That is what failed for a fork of a fork. |
| What does a rewind build on? | The epochs that the place had when it was read. | The parent's last delivery. A rewind makes good an earlier loss, but a failover between the read and the write would spoil it. |
| Which ids do rows get? | Those that they had, carried in a header of the staged line. | New ones, which `trace` could not follow. |
| What if a table refuses an earlier row? | The output waits. | Setting it aside, which leaves the undone row. |
| Below feature level 7? | The command refuses. | Keeping the second writer. |

## What went wrong on the way

- The first version looked for the parent's last epoch with records just as [an undone fix](bugs/fork-stops-for-epochs-that-it-does-not-inherit.md) had, and would have had its three silent losses. An epoch of which nothing is known now counts.
- Prerequisites were checked only before the write. A table that failed over just then took a fork's first epoch, which hid the loss for good. One of 600 seeds ended with a wrong table, and the simulation now aims at that moment. They are checked after the write too.
- A restore's epoch would have been a gap that no repair or chain could cross. `History.onlyPutsPlacesBack` says that it leaves the state alone.
- [With capture off](bugs/copied-state-is-unmarked-without-capture.md), nothing said that an epoch was a copy.

## Costs

The changes pass through the command and the store, where they went straight from a node to the place. A fork costs each table one empty commit. Neither was timed.
