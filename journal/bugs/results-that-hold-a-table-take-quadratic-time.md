# Opaque results, and results that held a table, were made again one by one

**Found by** the independent check of [making records again](../making-records-again.md), a model.

**How it showed.** One call emitted 100,000 results that all pointed to one `HashMap` of 5,000 rates, or that each had a `ConcurrentHashMap`. Neither had ended after 12 s.

**Cause.** No witness covered them, so the call ran twice more for each result.

**What failed.** `KeptTables` passed over a large object that two makings both held, once it had stayed unchanged for a while. The table's case took 4.3 s, but a step's late change to a table that the function resets then reached another branch. That traded a slow answer for one that can differ, and was undone.

**What no witness can avoid.** The function may change a table between two results, and a step may change it back. So an exact check reads the table before and after each delivery, or makes the record again.
Only a proof that the step never writes would spare both. That needs the classes of all its receivers, since even `get` changes a map in order of access, and was not built.

**Fix.** Both keep the check exact, and hold under `Rule.WIDER_WITNESS`.

- The generated readers now take the classes of `java.util` and its plain subpackages too, by their fields. They get at those through `Unchecked`. Opening the packages would have opened them to pipelines, and a recorded `InaccessibleObjectException` would no longer have replayed.
- Each earlier delivery adds 16 to a witness's budget, where it added 1, so reading takes over sooner from making again. A second reading compares as it goes, and keeps no notes.

| Microseconds for a map of 5,000 | To note it | To check it |
|---|---|---|
| Comparing in place (G1) | 70 to 77 | 36 to 37 |
| And a loop of its own for maps (G1) | 43 to 51 | 18 to 20 |
| The same with the nodes' collector | 28 | 15 |

On a node of a busy machine, the table's case has its output after 8 s, and the other after about 1 s.

**A wrong guess** was that a larger budget costs nothing. A witness went round any cycle until its budget was spent, so records with a cycle were quadratic too, and a synchronized map points to itself. It now remembers objects after 1,000 steps.

A collection of spares now ends at four million references, since each spare keeps its witness.

**Tests.** `JdkWitnessTest`, and `RemakingTest.manyResultsThatPointToALargeTableAreNotEachMadeAgain`.

**What is left.** The time for a table is the number of results times its size. Results that hold a reader or the like are still made again one by one, since their state may lie outside the heap.

**Calendars** were mended in 0.8.0, under `Rule.WITNESSED_CALENDARS`. They were opaque only because their dates and zones are in `sun.util.calendar`, which the generated readers now take too.
The test is `JdkWitnessTest.aCalendarIsProvedUnchangedJustIfNeitherItNorItsZoneHasChanged`.
