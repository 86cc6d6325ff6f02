# A repair behind a join missed timers

**Found by** a tester of fixes, a model, in landing 3. It was a gap in [the fix for timers behind a join](timers-behind-a-join-depend-on-speed.md).

**How it showed.** Production joined one ordered file twice, and the fix added a `process` with timers behind that. A real run had 200 alerts. `repair` added one, and exited with 0. Replacing a window behind one join with such a `process` went wrong too.

**Cause.** Production's first join was not paced. It gave a whole batch's pairs before it swept its state, and the sweeps held its watermark back. The trial paced that join, but the next operator still went by the watermarks in its own log, since its records were the same as production's.

**Fix.** If a task needs finer cuts than production's, the records of a keyed sender imply their watermarks, as added records already did. They never imply more than the sender had reached in the trial.

**Test.** `RealRunTest` has four such fixes, behind inner joins and window joins. All four failed before.

**What failed.** The same fixes behind outer joins passed without the change, since those are paced in production too.

**Cost.** Such a trial reads the time of each record once more. It was not measured. Running pipelines are not affected.
