# An upgrade changed the aggregate of a total field unnoticed

**Found by** the tester of the operator's tools in landing 5, a model.

**How it showed.** A `StateField.total` went from a sum of grams to a count. The upgrade was accepted without `--keep-state`, and three scans were counted as 1201.

**Cause.** `StateMeaningCheck` compared only the aggregates of windows and sessions.

**Fix.** The dry run now also runs a `process` that keeps a total, and hears of each item that is added. `FieldTotals` merges each with the one before.
The upgrade is refused where both versions added the same two items and got different totals.

**Test.** `TotalUpgradeTest`. Its two refusals failed with "Expecting code to raise a throwable". The other three cases hold ordinary upgrades to being accepted.

**What we set aside.** Giving the aggregate the operator's records, as for a window, misses every total whose items are something else. Comparing stored totals would refuse any change to what the function adds.

**Limits.** Unlike a window, a total that could not be tried is not refused, since empty state may never lead to it, and that would refuse ordinary upgrades.
So a change passes if no capture reaches it, if the items changed too, or if their type could not be stored.

**Cost.** An upgrade spends up to 15 s more on each such operator. Adding to a total tests one more field for null.

**What it caused.** Two bugs are open: [a total with I/O gets other operators refused](total-with-io-refuses-other-operators.md), and [some harmless upgrades are refused](unchanged-total-is-refused.md).
