# Timers before a window hold the epoch

**Fixed** for most pipelines by [holding the records over the barrier](../records-held-over-a-barrier.md), which is the last design below. `HeldRecordsModelTest` covers it.

**Found by** a tester of fixes, a model, in landing 3. It came with [the fix for windows behind timers](window-behind-timers-depends-on-speed.md). Release 0.3.0 does not have it.

**How it shows.** On one ordered file at parallelism 1, 15,000 timers of 1 ms each fall due before a record, and a window takes their results. One epoch lasts until all have fired. Nothing is committed meanwhile, and a restart begins them again. The results are right.

**Cause.** The record's results must follow those of all the timers, or the window would see an order that depends on speed. The source read the record before its barrier, so the record belongs to this epoch, and the barrier waits behind it.

**What was considered.** None of these was built.

- Letting the record go first once the timers have taken long, as before, is the wrong answer again.
- Letting it go first if the timers belong to earlier windows is not safe. A timer can set another in the record's window, and sessions and joins have no fixed edges.
- Letting it go first before a count would pass the case, but would leave the stall for other aggregates.
- The task could keep the waiting records in its snapshot, or the source could wait for the timers before it reads on. Either would end the stall, also before a `process`. The first changes what is stored and how epochs replay, and the second changes the protocol. There was no time to test either.

Landing 4 tried no code either, since each safe design changes what is stored or the protocol. The earlier fix stays, because a wrong answer is worse than a long epoch.
