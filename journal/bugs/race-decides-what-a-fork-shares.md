# A race decided what the branches of a fork shared

**Found by** a developer, a model, from the limits of [an earlier fix](shared-lru-cache-crashes-a-fork.md). Tests that stage the race showed it. A tester of operators, a model, found it too, with `own-part-beside-a-cache-is-shared.sh`, and with `torn-copy-of-a-locked-cache.sh`, in which a memo that was copied without its lock gave another question's answer.

**How it showed.** A record's own parcel pointed to a cache that tasks share. If another task changed the cache during the copy, three branches counted 1, 2 and 3 stamps on the parcel. Otherwise, and so in a replay, each counted 1.
Also, a later branch got a clone of a synchronized cache after a miss, and the cache itself after a hit.

**Cause.** After a race the copy shared the outermost inner object, and a race while measuring made that object count as large. Nothing told a cache from a record's own map.

**Fix.** An object that the code holds (`HeldByCode`) and whose class is made for several threads (`Locks`) is always shared, with all in it, so the copy does not enter it.
If some other collection races, the copy shares the outermost object around it that the code holds, or else that has a lock, or else its nearest owner. A collection that races while it is measured counts by its size.

**Test.** In `ForkedPartsTest`, `aRaceInACacheDoesNotMakeBranchesShareWhatPointsToIt` and `norDoesOneWhileThatIsMeasured` failed first with `[1L, 2L, 3L]`, and `aCacheWithALockIsTheSameObjectWhetherItHitsOrMisses` with two zeros.

**Set aside.** To copy under the objects' locks could deadlock. To share all that has a lock would share a record's own synchronized object. To leave caches out of their holders' sizes would clone the products of a catalogue that has a lock.

**Limits.** A cache in a static field that is not final, such as a singleton that is made on first use, is still copied without its lock, and the copy can be torn (`late-cache-is-copied-without-its-lock.sh`). So is one in a `HashMap` that is itself final (`cache-in-a-static-final-map-is-torn.sh`). Both are regressions from 0.3.0.
A cache that is locked from outside its class is still shared or copied by timing. What points to a cache of over 1,000 values [counts as large](large-part-is-shared.md), and near that size a race can tip the count.

**Tried for the torn copy, in landing 4.** The copy held the monitor of the outermost object whose class synchronizes. That was not landed, for two reasons that a small program showed.
A function may emit while it holds a lock of its own. If another task is in the helper and waits for that lock, the copy deadlocks, where the same program ends without the change.
Also, the copy of a changed helper keeps the original's unchanged map, so two monitors would still guard one map.

**Cost.** It was not measured.
