# Results that held a table are made again one by one

**Found by** the independent check of [making records again](../making-records-again.md), a model.

**How it showed.** One call emitted 100,000 results that all pointed to one `HashMap` of 5,000 rates. It had not ended after 12 s. With the attempt below, the whole case took 4.3 s, with the start of its node.

**Cause.** No witness covered the table, so the call ran twice more for each result, until the budget had grown enough to read the table twice for each.

**The attempt.** Once a call has wasted about 250 results' runs, `KeptTables` takes the large objects that two makings both hold. If one stays unchanged through the next deliveries, witnesses pass over it for the rest of that call. Views of state never qualify. It holds under `Rule.KEPT_TABLES`, so old captures replay as they were.

**Test.** `KeptTablesTest` passed 3 million makings of 20,000 results in all four shapes with the rule off.

**Cost.** The manual says that what code keeps is shared as in plain Java, but a new run used to hide some of that. Say a function resets a large kept table to the values that it already has, and a step changes the table only for a late result. Another branch now sees that change, as in plain Java, where it did not.
Our first test of a refilled table had about that shape, and failed. A table that is seen to change is treated as before.

**Undone.** That traded a slow answer for one that can differ, which is the worse bug. So the case is open again. The attempt also left some shapes slow: results with large or [opaque](../../faults/known/values/opaque-results-take-quadratic-time.sh) parts of their own, with a new view of a table each, or with a lookup between them.
