# Accumulators lost their order, or could not be changed

Scripts: `streams/accumulator-loses-its-order.sh`, `streams/record-accumulator-stops-at-the-second-row.sh`.

**Found by** the tester of SQL's streams, a model.

**How it showed.** A median by two heaps was wrong, a `LinkedHashSet` came back sorted, and a record's set threw at the second row.

**Cause.** The accumulator was written as output is, which takes any collection, and was read as a record is, with fixed collections.

**Fix.** `JsonState` applies the checks for state, and gives a record's collections back as it does a class's. The JSON is the same. A comparator or an order of insertion is not in it, so those are refused, as in a Java pipeline.

**Test.** `AccumulatorsTest`.

**What failed on the way.** Nothing.

**Cost.** Such a function must be rewritten with a list, or with elements that have their own order.
