# A step of its own makes timers depend on the speed of reading

**Fixed** in landing 4.

**Found by** a tester of the core, a model, in landing 3.

**How it shows.** One ordered file at parallelism 2, with `.operator(name)` before a `process` with timers, gives 1 alert when read fast and 10 when read slowly. Without the step it gives 10 at both speeds.

**Cause.** Every task of the step hears the source's watermark and passes it on, also one that never has a record. So the `process` has two live channels, and is not paced.

**Whether it is promised.** The manual of 0.3.0 says that "where partitions or tasks merge", a timer may fire after later records, and the step's two tasks do merge. But the source's tasks merge too, and there the promise holds. A reader could fairly expect it, so it counts as a bug.

**Designs.** Landing 3 had no time to build any. The fix is close to the last.

| Design | What is against it |
|---|---|
| Ignore the tasks that had no partition at submission | A followed input gains partitions, whose records would then be late. |
| Hold records until the other tasks' watermarks catch up | The held task runs out of credit and stops the source, which those watermarks come from. |
| Let each task of the step hear only its own sender | An empty one ends early, and upgrades take a snapshot with an ended task for an ended input. |
| Let a task of the step say that it is idle while its own sender is idle or has ended | It looks sound. But a keyed operator's channels count as idle only together, in `Watermarks` and in a trial's `RecordedMerge`. The step must also be paced, and say nothing until its sender has spoken. |

**Its case.** With ten payments it stopped showing the bug a few commits later, for a reason that was not traced, and so failed `.ci/run`. With 300 it showed it in three runs of three, now at the slower speed. It was marked as a race.

**Fix.** `RelayingSteps` are the steps between an input that had at most one partition at submission and a process that is paced. Such a step is paced too. Each of its tasks says nothing until its own sender has spoken, and then says that it is idle or has ended just when that sender does (`Relay`). Consumers treat its channels as a source's, and so does a trial. Only what the step says has changed: its own watermark is still that of all its channels, so snapshots, logs and grants are as they were, and no rule is needed.

**What failed on the way.** An empty task that said "idle" for an ended sender would have had to wake in order to end, and the last records would then not have been alone. So it ends. A trial that added or removed the step gave the first records no watermark, since it waited for the empty task as production had not. `cutsFinerThan` now counts another source as a reason not to.

**Tests.** `SameResultsTest.aStepOfItsOwnMakesNoMergeOfOneFile` follows a file, so that the empty tasks never end, and fails without the fix. That class's other tests now have two steps in line, and `RealRunTest` has fixes with steps.

**Cost.** Such a step handles each event time as a cause of its own, as it already did at parallelism 1. That was not measured. A trial of a capture from 0.3.0 still takes the step for a merge, as that release did.
