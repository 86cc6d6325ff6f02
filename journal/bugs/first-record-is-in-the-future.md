# The first record of a planned partition could be years ahead

[An earlier fix](near-future-record.md) admitted this. It had no script.

**Cause.** Such a record follows no other, and made-up data that lies in the future as a whole must be read.

**Fix.** The task keeps a partition's first record in mind if it lies in the future. If the second is back in the present, and would be late by over a day, the task fails and names the first,
so `dead-letter` sets the right one aside. The crash's position has the second's time, so its bundle throws the same.

**Test.** `FutureRecordTest.asTheFirstOfTheInputIfTheNextGoesBackToThePresent`. Before the fix it waited for the crash until it timed out.

**A first record that is committed before the second comes** (`lone-first-record-is-in-the-future`), or that the second agrees with, was left open at first. Until the present shows up, the input is just what made-up data would be,
and its watermark must be published. But the harm comes only with the next record of the present, and by then the task does know. It now fails at that record, in every attempt, so nothing is made late. The message names the watermark and the ways on.
The failure is no crash of an event, so `dead-letter` can't set the sound record aside. It needs no rule, since only production checks it, and plans of earlier releases are spared.

`FutureRecordTest.onceItIsCommittedNoRecordOfThePresentIsMadeLate` timed out in all three shapes before that, waiting for the failure. The script wanted the second record in the output, which a stop can't give, so it is gone, and a copy that accepts a stop was run in its place.

**Set aside, on paper.** Refusing a lone first record, or holding its watermark back, would stop or stall made-up data that comes a record at a time. A common made-up time, 1,800,000,000,000, is such a case until it has passed.

**Limits.** Records that are over a year old do not trigger it, since made-up data's late records often have the time 0.

**With several inputs** a task at first went only by its own input's watermark. So one that had not read the wrong record made its records late until the next restart, and an idle input did so for good if the wrong record was another's.
Its fixer, a model, noted that. A task now also goes by its consumers' watermark, as heard or as restored, whichever input moved it. If some input allows future times, that proves nothing, so the task reads its own input's last commit, once an attempt.
`FutureRecordTest.norIsOneWithSeveralInputs` timed out before that, waiting for the failure. `anotherInputsFutureTimesMayBeMeant` holds the other side.
A task hears of its consumers' watermark at each barrier at the latest, so a record that comes within an epoch of the wrong one, on another task, can still be late. The next one stops the pipeline.

**Cost.** Two comparisons for each record. Not measured.
