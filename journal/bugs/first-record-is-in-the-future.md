# The first record of a planned partition could be years ahead

[An earlier fix](near-future-record.md) admitted this. It had no script.

**Cause.** Such a record follows no other, and made-up data that lies in the future as a whole must be read.

**Fix.** The task keeps a partition's first record in mind if it lies in the future. If the second is back in the present, and would be late by over a day, the task fails and names the first,
so `dead-letter` sets the right one aside. The crash's position has the second's time, so its bundle throws the same.

**Test.** `FutureRecordTest.asTheFirstOfTheInputIfTheNextGoesBackToThePresent`. Before the fix it waited for the crash until it timed out.

**What is left.** A first record that is committed before the second comes, or that the second agrees with. Until then the input is just what made-up data would be, and the watermark must be published for that.
Only refusing all future times without `allowFutureTimes()` would close it, which stops every such pipeline of 0.3.0. `faults/known/inputs/lone-first-record-is-in-the-future.sh` shows it.
The task then fails once, and goes on from its commit.

**Cost.** One comparison for each record. Not measured.
