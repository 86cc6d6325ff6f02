# A step of its own makes timers depend on the speed of reading

**Mended** after 0.4.0 by [stamps](../stamps.md). `StampsModelTest` and `SameResultsTest` have it. The rest is as it stood in 0.4.0.

**Found by** a tester of the core, a model, in landing 3.

**How it shows.** One ordered file at parallelism 2, with `.operator(name)` before a `process` with timers, gives 1 alert when read fast and 10 when read slowly. Without the step it gives 10 at both speeds.

**Cause.** Every task of the step hears the source's watermark and passes it on, also one that never has a record. So the `process` has two live channels, and is not paced.

**Whether it is promised.** The manual of 0.3.0 says that "where partitions or tasks merge", a timer may fire after later records, and the step's two tasks do merge. But the source's tasks merge too, and there the promise holds. A reader could fairly expect it, so it counts as a bug.

**Designs.** Landing 3 had no time to build any. Landing 4 built the last, and undid it.

| Design | What is against it |
|---|---|
| Ignore the tasks that had no partition at submission | A followed input gains partitions, whose records would then be late. |
| Hold records until the other tasks' watermarks catch up | The held task runs out of credit and stops the source, which those watermarks come from. |
| Let each task of the step hear only its own sender | An empty one ends early, and upgrades take a snapshot with an ended task for an ended input. |
| Let a task of the step say that it is idle while its own sender is idle or has ended | It looks sound. But a keyed operator's channels count as idle only together, in `Watermarks` and in a trial's `RecordedMerge`. The step must also be paced, and say nothing until its sender has spoken. |

**Its case.** With ten payments it stopped showing the bug a few commits later, for a reason that was not traced, and so failed `.ci/run`. With 300 it showed it in three runs of three, now at the slower speed. It is marked as a race.

**The attempt that failed.** In d20b1399, each task of a step between an input of at most one partition at submission and a paced process said that it was idle, or had ended, just when its own sender did. That mended the case. But a followed input gains partitions, and a tester of fixes, a model, then found two faults, `step-hides-a-partition-that-woke-in-time` and `try-of-0.3.0-captures-takes-a-step-for-a-merge`:

- Of two idle files, one woke with a backlog and the other 3.5 s later, well within the grace. A window behind the step dropped 10,000 records as late. The second file's word of waking was held behind a barrier in the step, which went on saying that it was idle until its readers' grace had ended.
- A trial that added a step to a capture of 0.3.0 took it for a merge, though a real run did not, and so withdrew right results.

**Why it was undone.** Both have small fixes, but the first is one of a kind. The step's readers had to work out the grace from words that reach them by separate ways, each with its own delay. Reading the code showed three more ways to lose it, none of which was run:

- A task with a backlog passes on an old "idle" after its sender has woken.
- A task handles "idle" and "awake" between two flushes. Its readers then never see all channels idle, and give no grace.
- One task finishes its backlog, and says that it is idle, only after another has woken. Again there is no grace.

Without the attempt, a task of the step is idle only when all its senders are, so no reader can pass it. Dropping records is worse than this bug. A later attempt should keep to inputs that can never gain a partition, which the plan does not record.

**What was kept.** `WakingBehindAStepTest` has a file wake while the step aligns its barriers. With the attempt, a record was late in two runs of six. No hook tells when a source has passed a barrier, so the test is repeated ten times.
