# What a chain may say of a fix

## The problem

A chain holds what production's code needed for one line, and was then used to judge other code. Each release added a check for the last way in which that had gone wrong. An independent check, a model, found five more in release 0.7.0 by running each fix on a cluster and comparing.

## The rule

A result counts only for an operator that started from a state which production really had, and got all of its keys' input since. Each result names that epoch. `ChainVerdictsTest` holds every printed and approved line to a trial from the named epoch, for ten kinds of fix.

## Options

| Question | Option | Outcome |
|---|---|---|
| May other code be identical on a chain? | If the chain is wide and spans the pipeline's life | Not built. It would still pass a fix to a lookup's client, and `try` gives the same answer. |
| | Never | Chosen |
| Where do the lines behind a fix come from? | Only from a chain that was fetched with `--wide`, with no store in `replay` | Rejected. A script's expressions run in its source, so nearly every fix of a script would need a second fetch. |
| | Fetch a small pipeline's chain wide by default | Rejected. One key's bundle would hold every user's data. |
| | Always judge on a wide chain from the store | Rejected. `keep` searches among all changed events upstream, and a fix of an expression changes them all. |
| | Run the missing events from the store, and keep the narrow chain if none of them matters | Chosen. So `OmittedEvents` stays, though it was meant to go. |
| What does an old cause on a busy key get? | Only the needed events, with the states that they give | Removed. A fix can read any field of that state. |
| | The cause alone, as before a gap | Used beyond 2,000 epochs |
| | Every epoch since the cause | Used up to there, since it gives the corrected line |
| May state cross a gap that left it as it was? | Yes, with a note, as in 0.7.0 | Removed. The gap may have had an event that only the fix heeds. |
| How are new tests told from old ones? | By a call in the generated test | Rejected. A test that is written by hand would stay unconfined. |
| | By a field in the bundle | Chosen |

## What it cost

These are seconds for `fetch` and `keep`, on the pipeline of `bench/old-causes` with a folder as its input and a local store of 4,111 epochs. Each is from one run on three busy cores, so they are rough.

| Key, state and the cause's age in epochs | 0.7.0 | Now | Has the corrected line now |
|---|---|---|---|
| Quiet value, 3,900 | 6 and 13 | 11 and 10 | Yes |
| Quiet map, 3,900 | | 14 and 10 | Yes |
| Quiet window, 3,900 | 5 and 7 | 6 and 6 | No: its fix is in the source |
| Busy value, 3,900 | 9 and 6 | 4 and 4 | No |
| Busy map, 3,900 | 10 and 6 | 7 and 6 | No |
| Quiet window, 600 | | 11 and 33 | Yes, with the store |
| Busy value, 600 | | 8 and 11 | Yes |
| Busy map, 600 | | 12 and 23 | Yes |
| Busy window, 600 | | 11 and 22 | Yes, with the store |

Each ended in a kept test. The benchmark itself, with S3's delays and 20,000 epochs, was not run again.

## Wrong guesses

- An epoch was taken to have a key if its index said that it might. A small log has no filter, so every quiet key looked busy. Small logs are now read to be sure.
- Comparing edges in every version that a chain crosses refused fixes in the last function after any upgrade upstream. Only the newest version's are compared. An older one's only decide what the chain lacks.
- A narrow chain was first trusted whenever the store showed that no missing event reaches it. It can still lack a key to which the fix sends one of its own records, so any doubt now takes the wide chain.
- A whole task's bundle was taken to have all state. It has only the keys that had an event in production, so a record for any other key is a doubt unless the chain starts at the first epoch.

## Left

A test that is thinned approves, in its first step, what the fix gives for those few events. Only its second step has the line of a real run.
