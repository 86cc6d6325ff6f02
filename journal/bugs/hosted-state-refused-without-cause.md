# Two kinds of hosted state were refused without cause

- **Found by** an independent check of an earlier fix, a model. No release had it.
- **How it showed.** An empty unmodifiable list beside another empty list was taken for a view of it. A keyed broadcast function's keyed `MapState` was held to the rule for broadcast keys.
- **Cause.** A view was judged by its elements, and every descriptor in a field counted as one of broadcast state.
- **Fix.** `StaleViews` finds what a wrapper of `Collections` wraps, by Java's serialization, and compares that very object. `SharedMaps` leaves out the descriptors that the function used for keyed state.
- **Test.** `KeptWholeTest.aWrapperIsJudgedByWhatItWrapsAndNotByItsElements` and `RecordsAsOnFlinkTest.aKeyedMapIsNotTakenForBroadcastState` failed before.
- **Cost.** One short serialization for each wrapper that was refused before.
