# A step changes state that is set after the emit

This was mended after release 0.4.0 by [making records again](../making-records-again.md), and its case is now in `RemakingTest`. What follows is how it stood in that release.

This bug is open. Its case is `faults/known/value-fixes/step-changes-state-that-is-set-after-the-emit.sh`.

**Found by** a tester of fixes, a model, in landing 4. Release 0.3.0 has it too.

**How it shows.** A `process` emits an offer with a new basket, and then sets that basket as its state. A step behind it discounts the basket's items, and the state has the discount too.

**Cause.** A result that a copy would tear apart, here by a `transient` field, is copied only if the state holds a part of it as it is emitted. To set the state before the emit avoids the bug.

**What was tried.** Commit 6cf0b458 copied such results always, and did not have this bug. But it [tore results apart](copy-tears-a-result-apart.md) in plain use.
