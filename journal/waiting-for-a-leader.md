# A handover that waits for the store

## The problem

Of 3,060 failed attempts in a fleet of 4,000 pipelines with one slow server, 1,281 were handovers. The old leader stopped steering once its baton was durable, and the tasks gave up after 13.5 s without a leader. In that time the next one had to read the manifest, list every server and write `TakenOver`.

## Options

| Option | Verdict |
|---|---|
| A longer timer | It only moves the limit, and keeps orphaned tasks for longer. |
| The next leader loads first, and the old one steers until `TakenOver` is durable | Not built. The next leader must still read the baton and write after it, so a wait for the store remains. The old leader's process may have only seconds left, so the tasks need another's word anyway. It would shorten the pause in commits. |
| The controller vouches for a leader that is on its way | Chosen. |

## The choice

A heartbeat names the pipelines whose leader has yet to write (`arriving`), and those whose tasks await one. The controller answers with those that are vacant or arriving, and that word restarts the tasks' timer. So does an election that can't end, which a node tells from being cut off by the controller's pulse, or by the word of most electors if the store is silent.
The fields are optional, so a controller of 0.7.0 gives the old timer, and no feature level is needed.

Commits still pause for as long as the next leader takes to load. A script whose state expires still restarts if that is over 3 s.

## Figures

In `SlowHandoverTest`, one call of the next leader stalls for 40 s. Of 18 calls that were tried, 14 cost a restart before, and none does now.
