# A loop over a sorted map met a decimal key twice

**Found by** a tester of the core, a model.

**How it showed.** A loop removed each key and put it back at a larger scale. A sum of 123 was published as 246.

**Cause.** A sort key is a rank and then its scales. After a change, an iterator went on from the whole key, so the same rank with another scale could still lie ahead. Its `remove` missed such a key too.

**Fix.** `TreeCursor` keeps its place by the rank, in both directions. Captures of 0.5.0 replay as recorded, by `Rule.ITERATOR_RANKS`.

**Test.** `SortedMapViewTest.aDecimalThatIsPutBackAtAnotherScaleIsTheSameKeyToAnIterator`.

**Cost.** An iterator decodes a decimal key once more after each change, and at each leaf.
