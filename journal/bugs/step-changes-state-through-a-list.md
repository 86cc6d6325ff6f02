# A step changes state through a record's list

This was mended after release 0.4.0 by [making records again](../making-records-again.md), and its case is now in `RemakingTest`. What follows is how it stood in that release.

**Open.** The case is `faults/known/value-fixes/step-changes-state-through-a-list.sh`. A fix in landing 5, part of 1d6b21aa, was undone.

- **Found by** a tester of the core, a model, in landing 4. Release 0.3.0 has it too.
- **How it shows.** A `process` stores and emits a record with an `ArrayList`. A `map` behind it removes an entry, and the state loses that too.
- **Cause.** Results are kept apart from state only if a decoded state could change. A decoded record's list can't, but this one is the code's own.
- **The attempt.** Beside such a state, a result of records and collections was copied, unless only sinks took it. A collection that was large, made for several threads or held by the code was shared, unless it belonged to the state. Its two tests failed first, and the case passed.
- **Why it was undone.** The next tester, a model, showed three ways in which it harmed pipelines that change nothing. That is worse than the bug.
  - A copied `HashMap` had a smaller table and so another order, and a step paired its keys with the wrong values.
  - An entry of a memo was shared if the memo had it as the task started, and copied otherwise. So the order differed between production and a replay, which diverged.
  - A static tree of 156 records was measured and copied for each result, and 20,000 records did not commit in 30 s.
- **What it missed.** A list in a field declared as a `Collection` or an `ArrayList` was not copied, nor one beside a lambda, an array or a plain object.
- **What it cost.** A `submit` of 100,000 records took 3.6 s against 2.1 s, and 23.7 s against 1.8 s if the result pointed to a table of 300 by 300 that was loaded after `define`. Each is one run on three cores of a crowded machine.
- **Set aside.** To use the copy that a state of classes gets would bring its open bugs, a stall on a late table and a helper copied without its lock, to pipelines that have neither. To copy only what the state holds would walk the state for each result, and miss a state that is set after the emit.
