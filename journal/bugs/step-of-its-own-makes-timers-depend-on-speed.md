# A step of its own makes timers depend on the speed of reading

**Open.** Its case is in `faults/known/time-fixes`.

**Found by** a tester of the core, a model, in landing 3.

**How it shows.** One ordered file at parallelism 2, with `.operator(name)` before a `process` with timers, gives 1 alert when read fast and 10 when read slowly. Without the step it gives 10 at both speeds.

**Cause.** Every task of the step hears the source's watermark and passes it on, also one that never has a record. So the `process` has two live channels, and is not paced.

**Whether it is promised.** The manual of 0.3.0 says that "where partitions or tasks merge", a timer may fire after later records, and the step's two tasks do merge. But the source's tasks merge too, and there the promise holds. A reader could fairly expect it, so it counts as a bug.

**Designs.** None was built, for lack of time.

| Design | What is against it |
|---|---|
| Ignore the tasks that had no partition at submission | A followed input gains partitions, whose records would then be late. |
| Hold records until the other tasks' watermarks catch up | The held task runs out of credit and stops the source, which those watermarks come from. |
| Let each task of the step hear only its own sender | An empty one ends early, and upgrades take a snapshot with an ended task for an ended input. |
| Let a task of the step say that it is idle while its own sender is idle or has ended | It looks sound. But a keyed operator's channels count as idle only together, in `Watermarks` and in a trial's `RecordedMerge`. The step must also be paced, and say nothing until its sender has spoken. |

**Its case.** With ten payments it stopped showing the bug a few commits later, for a reason that was not traced, and so failed `.ci/run`. With 300 it showed it in three runs of three, now at the slower speed. It is marked as a race.
