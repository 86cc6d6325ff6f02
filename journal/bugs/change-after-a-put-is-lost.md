# A change after a `put`, or long after a `get`, is lost

**Found** as [the rule for stored objects](../one-rule-for-stored-objects.md) was chosen. Release 0.7.0 lost both too.

**Cause.** The collection has only a copy of an object that was put, or that a call got more than 32 MiB earlier.

**Mended in part.** `Originals` keeps a hash of each object that is let go, and encodes it again as the call ends. If it has changed, its entry has not, and no other state shares a part of it, the event fails and names the state. `ChangedEntriesTest.aChangeToAnObjectThatALongLoopHasLetGoStopsTheEvent` shows that. Only a call that passes the limit pays for it.

Most of those objects are held weakly, since a collection may be larger than memory. So one that is changed, dropped and collected before the call ends is still lost. Holding them all fills the heap in a loop that only reads. Forcing a collection as they are let go would tell which the function still holds, but would stop the whole node for each 16 MiB of a scan.

**What was undone.** The same check first covered each object that was put, and so failed `put(k, t = new Tally()); t.count++`. A tester, a model, then stopped a pipeline that was right in 0.7.0: `history.add(scan); scan.number = n; out.emit(scan)`. Excusing what is emitted would not be enough, since the function may emit only a text that it makes of the object. Whether a change was meant for the state can't be told from the calls, and storing it [gave wrong answers](../one-rule-for-stored-objects.md). So that change is lost, as before, and a test expects it.

**Why the change can't be kept.** This was argued again before 0.8.0, and nothing was built. A `Rule` would let old captures replay, and the cost would be one more encoding of each object that is put. But two programs make the same calls:

```java
if ((t = map.get(day)) == null) map.put(day, t = new Tally());  t.count++;          // Means to store it.
if (map.get(day) == null) map.put(day, scan = parse(line));     scan.number = n;    // Keeps the day's first scan as it came.
```

Each gets nothing, puts an object that the call made, and changes one of its fields. The second is right on 0.7.0 and on Flink with RocksDB, and the first is wrong on both. Keeping the change, or failing the event, breaks the second as it mends the first. Only a new method such as `computeIfAbsent` could tell them apart, and the first program would have to be rewritten to use it.
