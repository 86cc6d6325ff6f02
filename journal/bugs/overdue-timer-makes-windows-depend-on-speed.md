# An overdue timer makes windows depend on the speed of reading

**Mended** after 0.4.0 by [stamps](../stamps.md), so that such a result is late at every speed. `StampsModelTest` has it. The rest is as it stood in 0.4.0.

**Found by** a tester of the core, a model, in landing 4. Release 0.3.0 has it too.

**How it shows.** On one ordered file at parallelism 1, a process sets timers for times that its watermark has passed, and a window counts their results. How many are left out as late depends on the speed of reading.

**Cause.** Such a result has the timer's time. The window judges it by the last watermark that it was sent, and not by the one that the process had.

**The attempts.** A fixer, a model, built both designs that landing 4 had only considered, as prototypes.

- **Tell the watermark first.** `KeyedRunner` flushes its output before a slice of timers, if the first of them is not after the watermark that the task has emitted.
- **Move the result.** On an edge, a timer's result takes the time just after that watermark, if that is later than its own.

Each ran on the case's 300 invoices, of which 100 are overdue, in 203 windows. A second window, with an hour of allowed lateness, counted the same reminders.

| Code | Late, read fast | Late, read slowly | Wrong final counts in the second window, at either speed |
|---|---|---|---|
| Unchanged | 23 | 99 | 0 |
| Tell the watermark first | 100 | 100 | 0 |
| Move the result | 0 | 0 | 200 |

**Why neither was kept.** Both give the same counts at both speeds, and both make some pipeline worse.

- The first leaves out 77 reminders that the fast run had counted in their right windows. A pipeline that reads a backlog would lose them on an upgrade, and a fix must not make a record late that was on time. The prototype was also incomplete: it does nothing for a timer that another timer sets, and a trial would have to tell the same watermarks.
- The second counts reminders in windows that they don't belong to, and neither `status` nor `lateTo` shows it. It also spoils a window whose lateness gives the right counts today.

**There is no third way.** A slow run has published a window before it reads the invoice that was due in it, and an invoice may be overdue by any time, so no holding back of the watermark is enough. To agree with that run, a fast one must either leave the reminder out too, or both must count it elsewhere. Of the two, the first is what the manual describes, and it reports what it leaves out. It would suit a release that announces the change.

Code can avoid the bug by setting no timer earlier than `state.time()`. A window's `allowLateness` keeps its final counts right for timers that are overdue by less than that.
