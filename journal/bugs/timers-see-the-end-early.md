# The end of input came too early or too late for timers

Scripts: `operators/timers-see-the-end-early`, `operators/expiry-runs-time-on-at-the-end`, `load/restart-shows-timers-the-end-early` and `load/table-shows-timers-the-end-early`.

**Found by** the independent checks of operators, and of operators under load. Both were models.

**How it showed.** A timer that ticks until the end gave 800 ticks instead of 20,000 behind a union, and too few after a restart or beside a table. Behind an operator with `expireAfter` it gave 1,500 instead of 10.

**Cause.** The end was only a very high watermark. Every timer that had not yet fired saw it, so the pacer held it back for due timers, but only on one ordered input, and a table's barrier or a restart let it in. After the end, a task sent on the time of each of its last timers as an ordinary watermark.

**Fix.** The end now says which watermark was the last (`EndOfInput`), and a timer sees the end only if it lies beyond that. So nothing is held back any more, and the order of batches, barriers and restarts is of no account. The last watermark is the highest of any partition: each producer says its own just before its end, and a source keeps that in its snapshot. After the end, a task emits nothing beyond the last watermark until all its timers have fired. This is the rule `END_OF_INPUT`.

**Test.** `EndOfInputTest`, whose first two tests fail on 0.3.0. `SameResultsTest` has restarts and tables.

**What was set aside.** The first design held the end back in every `process`, and added the last watermark to the log's header. But a slice of one key keeps only the highest watermark between its events, and a mark in a log has one number, so both would have lost it.

**Cost.** One more empty batch on each channel at the end. Results that an operator's timers give after the end come to the next operator with no watermark between them, so a timer there that falls among them fires after them. Speed was not measured.
