# An earlier timer's row won a key that several tasks wrote

**Found** as [reading positions](../reading-positions.md) were designed. A tester, a model, later judged that it could be mended.

**How it showed.** Twenty timers on four tasks wrote one key of a table. It kept the row of the task that had had the last record, and not that of the last timer.

**Cause.** A timer's row had only its task's highest reading position.

**Fix.** From feature level 8, a staged position also has the time of the timer that wrote the row, and `KeyContest` decides between two such rows by that. Equal times go by position. A trial notes the same times, for captures of that level. A timer that was set for a time which had passed has none, since it fires at once, and its position is right. Nor has an output with several writers, whose watermarks are unrelated.

Putting the time in place of the position needs no new format, but then a timer's row can't be compared with a record's.

**Tests.** `SharedKeysModelTest.theLatestOfSeveralTasksTimersWins` and `KeyedCorrectionsTest.ofSeveralTasksTimersTheLatestGivesAKeysValue` fail without it. `aTimerForATimeThatHasPassedGoesByWhenItWasRead` fails if every timer gets a time.

**Cost.** A staged entry whose time differs from the one before takes 5 to 14 more bytes. A slot of the leader's table has seven words in place of five, within the same share of the heap, so an epoch with very many keys needs a second pass sooner. Speed was not measured.

**Still open.** These go by position, as before:

- A timer's row that passes through another operator. Batches would have to carry the time. `theLatestTimerShouldWinThroughAFurtherOperator` shows it.
- A timer's row against a record's. That needs the position of the record which raised the watermark, and watermarks carry none.
- The rows of a key's visit, in which its timers go ahead of others in a backlog, and those of clock timers.
- A table's row that has several spellings.

And if a barrier passes one task's due timers, their rows come an epoch after another task's later ones, and replace them.
