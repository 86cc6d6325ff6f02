# A pipeline's code ran on after its attempt

This also covers `left-threads-fill-the-node`, `looping-lookup-wedges-the-node` and `regex-outlives-cancel`.

**Found by** the independent check in `stress/`, a model. The project's own documents admitted the threads and the regular expression (`known/`).

**How it showed.** Each upgrade left a timer's thread running with its table, until the heap was full. A lookup's client that looped took one more thread at each try. Those threads, and one in a regular expression, spun on after `cancel`.

**Cause.** Only tasks' own threads were thrown out of their code, only for three seconds, and only at a poll, which the JDK's loops lack.

**Fix.** Each loader has its own copy of the poll, which can throw for good without slowing the neighbours. `OwnThreads` notes the threads, executors and timers that the code makes, and a node ends them after the attempt.
A matcher reads its text through a wrapper that polls, and generated streams poll too. A lookup makes no further try while too many that were given up still run. Once 16 more carriers are held than there are cores, code yields at its polls.

**Tests.**

- `LoanedCodeTest.whatTheCodeLeftRunningEndsWithItsLoanAndNotWithAnothers`: `Expecting empty but was: ["idle", "scheduled", "pool", ...`.
- `LookupsTest.triesThatRunOnAfterTheirTimeDoNotPileUp`: 200 tries ran, where it allows under 100.
- `IsolationIT.neighboursGoOnBesideMoreLoopingLookupsThanThereAreThreads`: with the yielding taken out, the calls had not all begun after two minutes, since no thread was left.
- `RedirectsTest.callsThatGetPollsReturnAndThrowWhatTheJdksDo` guards the fix's own risk, and was written with it.

**What failed on the way.** Three designs were dropped on paper. Throwing a try out as soon as it is given up would break a client that loads a large table in its first call. Interrupting every thread that has the pipeline's context loader
would hit the threads that Reprise's own libraries start from a task. A plain redirect of `String.split` would change the message of a `NullPointerException`, which recorded crashes hold, so the JDK's method is called first with a trivial pattern.

**What remains.** Other loops that stay in the JDK run on. A thread that blocks and ignores interrupts stays until it wakes.

**Cost.** `String.matches`, `replaceAll` and `replaceFirst` compile one more short pattern, and a matcher reads a volatile field for each character. Not measured.

## A lookup's exception whose message throws

This was a lead from the first landing. The exception killed the try's thread, so the call was reported as a timeout. It is now described by `Thrown`. `LookupsTest.aFailureWhoseMessageThrowsIsStillAFailure` failed first, with no failure naming the exception.

The fix caused [one more bug](long-range-cannot-be-split.md).

## Still open: a task that moves

Its threads stay until the attempt ends. We built no fix. A node's tasks share one copy of the classes, so a pool that one task made may be in a static field that the others use, and ending it would break them.
A sound fix gives each task that arrives a copy of its own, once the code has made a thread, and ends that copy when the task leaves. All that takes an attempt to have one loader on a node would have to follow, such as the watch on the heap.
