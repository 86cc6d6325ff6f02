# A sorted map ignored the order of a generic key

**Found by** the independent check in the folder `values` after release 0.7.0, a model.

**How it showed.** A key with its own `compareTo` was accepted if a `GenericType` declared it. The map went by the fields, and gave the lowest bid for the highest.

**Cause.** `SortedKeyCheck` looked at the token's anonymous class, and not at the type that it stands for.

**Fix.** New code is checked by that type. What already runs carries on.

**Test.** `GenericTypesTest.aSortedMapsKeyHasNoOrderOfItsOwn`.

**Cost.** None.
