# Clock timers were dropped, overtaken, or given the wrong time

**Found by** the independent checks of operators (`operators/`), of operators under load (`load/`) and of timers (`timers/`), all models. The manual admitted the one in `known/`.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `load/end-of-input-drops-a-clock-timer` | At the end, a repeating timer fired twice and another never. | The earliest timer fired, as many times as the key had timers. | Each timer that is set fires once. |
| `load/record-overtakes-due-clock-timer` | After a pause, a record came before an overdue deadline. | The same count. With `inTimeOrder`, the clock was looked at once for all of a key's waiting records. | Timers fire until none is due. One that sets itself for no later fires once for each event, and is passed over. The clock is looked at before each waiting record. |
| `operators/clock-timer-finds-state-expired` | At the end, a flush found no state. | Sweeps came before clock timers. | After the end, nothing later than the last watermark expires before the key's clock timers have fired. |
| `operators/clock-timers-late-at-the-end` | A window dropped the last flushes as late. | They had the time 2^60, and the task had emitted more. | They come just after the last watermark, and the task emits no more than that. |
| `timers/early-clock-timer-falls-in-1970`, `timers/early-clock-timer-loses-its-state` | Totals were published for 1970, and state was erased. | With no watermark, the time was 0. | A timer that is set while there is no watermark keeps the time of the event that set it. |
| `known/clock-timers-dropped` | A queue that a timer worked off was left in state, and the job said that it had finished. | Timers that were set after the end were dropped. | They fire as long as each round leaves the key's lists and maps smaller. Those that are still dropped are counted in the snapshot. |

A tester of the fixes, a model, found two cases that the first version missed. In `queue-expires-at-the-end`, clock timers fired only one round before a later event-time timer let the queue expire; they now work it off there too. In `timers-of-both-kinds-never-end`, a clock timer and an event-time timer set each other for ever, each round being a new event; a clock timer that is set after the key's have ended is now dropped, unless its lists and maps have shrunk.

This is the rule `CLOCK_TIMERS`. `CountedClockTimers` keeps the old ways for old captures.

**Test.** `ClockTimerRulesTest` and `BeforeARecordTest`. Each row has a test there that fails on 0.3.0, but for the clock between waiting records, which has none.

**What was set aside.** Following every series at the end would crash each pipeline that has a heartbeat. Firing clock timers first at the end, before the event-time ones, would miss the records that wait in `inTimeOrder`.

**What remains.** A series that counts down in the key's value, or in a collection inside that value, is still cut short at the end. It is counted. Going on while the value changes would give each heartbeat that counts its beats a burst of them, up to the bound. Going on while a number falls serves only a value that is a bare number, and a balance that decays would take for ever. Running the series ahead and undoing it unless it ends would be right, but costs the whole bound for every key with a heartbeat. None was built.

**Cost.** A record waits while its key's timer catches up on all the ticks that it missed. Not measured.
