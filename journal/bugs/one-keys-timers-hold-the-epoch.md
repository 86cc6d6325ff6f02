# One key's series of timers holds an epoch open

**Found by** the independent check of load, a model. **It is still open,** and [its case](../../faults/known/load/one-keys-timers-hold-the-epoch.sh) stays.

**How it shows.** A key's second record comes 20,000 ticks of its timer after its first. All the ticks fall in one epoch. Nothing is lost or wrong, but output waits.

**Cause.** For results that don't depend on speed, those ticks must fire before the record. The source has already sent the record, so the next barrier is behind it, and can't be reached until they have.

**What was considered,** on paper only. No code was tried.

| Design | Why it was not built |
|---|---|
| Fire only some ticks in a visit | The record still waits for the rest, and the barrier for the record. |
| Let the barrier overtake, and put the waiting batch in the snapshot | The batch would be consumed in a later epoch than it was sent in. Replay, tracing and repair all pair a producer's records with its consumer's within one epoch. |
| Keep the record in its key's state, as `inTimeOrder` does | It changes the state's schema for every `process` with a timer, and puts the input's type in it, so running pipelines and their upgrades would need a migration. |
| Have the source wait at a leap in time until its consumers have caught up | It can't know how many timers a leap passes, so it would wait a round trip at almost every record. |

The third looks possible, and is the one to try.
