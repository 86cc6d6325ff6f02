# A change after a `put` was lost

**Found** as [the rule for stored objects](../one-rule-for-stored-objects.md) was chosen. Release 0.7.0 lost it too.

**How it showed.** `map.put(k, t = new Tally()); t.count++` left the count at 0. So did a change to an object that a call had got more than 32 MiB earlier.

**Cause.** The collection has only a copy of such an object, and nothing looked at the original again.

**Fix.** `Originals` keeps a hash of each, and encodes it again as the call ends. If it has changed, its entry has not, and no other state shares a part of it, the event fails and names the state. A history, as in `history.add(cart); cart.cents += 5`, has its cart in the key's value, and goes on as before.

**Why it is not stored.** Whether the change or the copy was meant can't be known, and the first attempt to guess gave three wrong answers. A wrong guess here is a failure that says what to do.

**Tests.** `ChangedEntriesTest.aChangeThatNoStateKeepsStopsTheEvent` and `soDoesOneToAnObjectThatALongLoopHasLetGo`. `EntriesModelTest` now undoes such changes before a call ends, and so shows that no other program is stopped.

**Cost.** Each object of a changeable class that is put is encoded twice. Records of plain values, SQL and hosted functions pay nothing.

**Left.** Past 8 MiB the originals are held weakly, since a collection may be larger than memory. One that is changed, dropped and collected before the call ends is still lost. Holding them all fills the heap in a loop that only reads. Forcing a collection as they are let go would tell exactly which the function still holds, but would stop the whole node for each 16 MiB of a scan. A change is also still lost if the object shares a changeable part with other state, since a wrapper around a history's value looks the same.
