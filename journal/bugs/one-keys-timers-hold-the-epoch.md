# One key's series of timers holds an epoch open

**Found by** the independent check of load, a model. **Fixed** for most pipelines by [holding the record over the barrier](../records-held-over-a-barrier.md), after the five looks below. `HeldRecordsModelTest` covers it.

**How it shows.** A key's second record comes 20,000 ticks of its timer after its first. All the ticks fall in one epoch. Nothing is lost or wrong, but output waits.

**Cause.** For results that don't depend on speed, those ticks must fire before the record. The source has already sent the record, so the next barrier is behind it, and can't be reached until they have.

**What was considered** at first, on paper only.

| Design | Why it was not built |
|---|---|
| Fire only some ticks in a visit | The record still waits for the rest, and the barrier for the record. |
| Let the barrier overtake, and put the waiting batch in the snapshot | The batch would be consumed in a later epoch than it was sent in. Replay, tracing and repair all pair a producer's records with its consumer's within one epoch. |
| Keep the record in its key's state, as `inTimeOrder` does | It changes the state's schema for every `process` with a timer, and puts the input's type in it, so running pipelines and their upgrades would need a migration. |
| Have the source wait at a leap in time until its consumers have caught up | It can't know how many timers a leap passes, so it would wait a round trip at almost every record. |

## A second look

The third and fourth designs were then followed through the code. **Again no code was written,** since neither had a part that could land alone.

- **The record in its key's state.** A plain `process` stores only its user's value, and has nowhere to keep a record. The watermark would also rise while the record waits, so it would need its own for `state.watermark()` and expiry.
  Its results would come from a timer's event in a later epoch, which `trace`, `keep` and `repair` pair by event.
- **A source that waits at the leap.** It learns a record's time only as it handles the line, and a connector gives a cursor only after a whole read. In the case, one read holds both records, so no epoch can end between them.
  Reading a line at a time would give that cursor, but would slow every ordered input.

What is left to try is the fourth design as a fallback, as for [an epoch that fills the store](open-epoch-fills-store.md): roll back an epoch that one key's timers have held for long, and only then read a line at a time, and wait at each leap.
Meanwhile `inTimeOrder` should avoid the wait, as it keeps records in state. That was not run.

## A third look, with runs

- **`inTimeOrder` did not avoid the wait.** The case with it still had all 20,000 ticks in one epoch. Its input is paced like any other, so the key was visited before its record, in one cause.
  That visit is needless, since the record only joins its key's state, behind the timers. `InputPacer` now leaves it out, unless another `process` would see the order. `BeforeARecordTest.inTimeOrderARecordWaitsInStateSoThatABarrierCanPassAmongItsKeysTimers` got the visit before that.
  Visits are in the log, so old captures replay as they were.
- **Reading a line at a time is not enough.** With `rate=1`, one epoch still had all the ticks. The watermark of the leap comes with the line that makes it.

So the fallback needs more than slow reading. The source must learn a line's time without handling it, keep its cursor before that line, and send a watermark that its own log does not explain, which `try` would have to follow.
Its consumers must say when their timers have fired, and the leader must tell this wait from slow code. None of that was built, and a plain `process` still waits.

With the change, the case with `inTimeOrder` had at most 2,559 ticks in an epoch.

## A fourth look, after 0.5.0

This found and mended [a commoner stall](timers-between-records-hold-the-epoch.md), in which many records each pass some timers. For one record that passes thousands, the fallback was designed in full, now that an epoch can run again. It was not built.

A stuck task would report its record's stamp. A second attempt would fail at the first line that reaches the stamp, and a third would stop before that line, send the stamp as its watermark, and wait. That needs no change to any reader. But it has these faults.

- It restarts twice for each leap, and repeats lookups and at-least-once output each time.
- It serves one ordered partition. Each further partition needs another restart, and a record that an earlier operator's timer made has no line.
- The watermark is committed epochs before its line. If a trial ignores it, `try` withdraws ticks that no change touched. If a trial follows it, a fix of the very timestamp that leapt finds its record late. Either trades a long epoch for a wrong verdict.

A last review before 0.6.0 looked for a small mend of this and of [timers before a window](timers-before-a-window-hold-the-epoch.md), found none beyond these designs, and wrote no code.

## A fifth look, after 0.6.0

No code was written. At a commit among the timers, the waiting record is either stored or unread, so there are only two families of designs.

- **Storing it** would now give wrong answers, and not only weaker verdicts. Other promises rest on a barrier having all earlier records before it: a transaction is published whole, a script's operators are settled at each barrier, and an input's turn comes once what it waits for has been handled.
  A stored record would split a transaction between two epochs.
- **Leaving it unread** keeps those promises. It could take one rollback for each leap, and not two, if the source looked at a line's time with a scout and raised its watermark with `Then.RAISED`. But a trial follows a raise, so the log would have to hold the line that caused it, as something that is not an event.
  The intake would have to go back to the middle of a read, in every kind of input, and could not inside a transaction. It would still not serve a record that an earlier operator's timer made after the last commit.
- **Waiting at leaps with no rollback,** wherever one line moves the watermark further than the last second's lines did, would pass both cases. It would miss 15,000 timers in one millisecond, and put a raise before nearly every record of a slow stream.

None deletes a special case, and each adds one to the tools.
