# `expireAfter` erased state, or revived it

**Found by** the independent checks of operators (`operators/`) and of timers (`timers/`), both models.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `operators/adding-expiry-erases-state` | An upgrade added `expireAfter` to an operator with a list, and a balance of 105 became 5. | Only a plain value was stamped with the upgrade's watermark. | The value and every entry are renewed whenever the old version had no lifetime. |
| `operators/expired-state-comes-back` | A longer lifetime made an expired token valid again. | Expiry is lazy, and the bytes were taken as they were. | What had expired at the upgrade's watermark is removed first. |
| `operators/timing-an-input-erases-state` | An upgrade gave an input a time and added `expireAfter`, and the first record erased all state. | With no watermark, the stamp was 0. | The upgrade is refused, and says to take two steps. |
| `timers/untimed-input-loses-its-state` | The first timed record erased what an untimed input had written. | That has the time 0, and the check asked only whether any input had a time. | `expireAfter` is refused if any input but a table is untimed. |

The first two are the rule `EXPIRY`, which goes by the plan of the version that is upgraded to. The last two are refusals because a lifetime in event time has nothing to count from there.

A plan of release 0.2.0 has no lifetime even where state expired, so its first upgrade looks like one that adds expiry. A key is left as it is if its timer is exactly the sweep that the lifetime gives. One that has an earlier timer of its own is renewed, and so lives up to one lifetime longer.

**A case that the fix missed** (`replay-of-an-added-expiry-erases-state`, found by a tester of the fixes, a model). `replay` with other code converted only the types of a bundle's state. It now changes its times as an upgrade would, for logs of this release. `ReplayedLifetimeTest` has it.

**Test.** Four tests in `DormantKeysTest`. Each fails on 0.3.0. The case of 0.2.0 has no test of its own.

**What was set aside.** Counting from the first real watermark needs that watermark in every later snapshot, or a visit to every key once it has come.

**Cost.** An upgrade that lengthens or removes a lifetime now rewrites the operator's state. Not measured.
