# A fixed table was barred as if it grew

**Found by** a tester of [an earlier fix](growing-map-freezes-nodes.md), a model. That fix caused it.

**How it showed.** A pipeline with a fixed table of 350 MiB on a heap of 512 MiB was stopped and barred. On 0.3.0 its job ends in 10 s.

**Cause.** Three collections of the whole heap that took two thirds of the time raised the alarm, whether or not anything grew. With a full old generation every collection is of the whole heap, also on 0.3.0.

**Fix.** `HeapTrend` follows what is left after those collections. The first six may be the end of a table's loading. After them there is an alarm if a quarter of the room has gone, or if the heap has
made a new high in five rounds of three collections in a row. A heap that does not grow is stopped only once collecting has taken nine tenths of the time for a minute, since its neighbours then hardly run.

**Tests.** `HeapGuardTest.aFixedTableRaisesNoneThoughEachCollectionIsOfTheWholeHeap` failed first with `expected: "none" but was: "alarm"`. `HeapTrendTest` was written with the class.

**What failed on the way.** In the landing before, giving up the ballast first did not make the script right, and cost `IsolationIT` a node. Asking whether the heap had grown since the first alarm failed too:
the collector's log shows that the table is still loading in the first collections. This time the quarter of the room was at first the only rule. A leak of about 1.5% of what was allocated then went
unnoticed for more than 20 collections, so the other two rules were added.

**What remained.** A table that was still loading after nine such collections looked like a leak, which has [its own entry](bounded-cache-is-barred.md).

**Cost.** A leak is found after 9 to 15 collections of the whole heap, where it took 3. One of less than about 0.3% of what is allocated takes longer.
