# A cache that tasks shared crashed a fork

**Found by** a tester of fixes, which is a model, with `shared-lru-cache-crashes-a-fork.sh`. It was a regression from 0.3.0.

**How it showed.** Records pointed to one geocoder with a small synchronized cache. With four tasks, the fork threw `ConcurrentModificationException` again and again.

**Cause.** A fork copies a small inner object without its lock. [An earlier fix](record-with-a-caffeine-cache-stops-a-fork.md) guarded only the walks that measure, and only against two exceptions.

**Fix.** If the copy throws what a changing collection can throw, it starts again and shares the outermost inner object around that collection. To share only the collection would put it under two locks.
The walks that measure take any exception to mean that the object can't be walked. The later check for changes already took one to mean a change.

**Test.** In `ForkedPartsTest`, `theOwnerOfACacheThatChangesWhileItIsCopiedIsShared`, `andTheRestOfTheRecordIsStillCopied` and `aCacheThatGrowsWhileItIsMeasuredIsShared` failed first.

**Limits.** Whether such an object is shared or copied depends on timing. That matters if a branch changes it, or another part of the same inner object, other than to fill a cache. [Landing 4](race-decides-what-a-fork-shares.md) took that up.

**Cost.** A record that meets a race is walked again. It was not measured.
