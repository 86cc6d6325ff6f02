# A copy tore a result of `process` apart

**Found by** a tester of clients, a model, with `copy-leaves-inner-objects-with-the-original.sh` and `copy-cuts-a-view-from-its-collection.sh`. Both were regressions from 0.3.0.

**How it showed.** A step changed an order, and the order's inner objects, lambdas and views did not see that.

**Cause.** A result is copied if it has one of the state's classes. Those ties still led to the original.

**Fix.** The copy is searched for ties to what was copied. If it has one, and the state holds none of the copied parts, the result goes on as it is.

**Test.** `SharedObjectsTest.aResultThatStateDoesNotHoldIsNotTornApart`, which failed first.

**What is left.** A copy at a fork still cuts ties (`fork-cuts-a-view-from-its-collection.sh`), and so does one of a result that the state holds. A part of a tied result that is stored after it is emitted is not kept apart from state.
Of two other finds of a tester of the core, landing 5 fixed [a builder in a `CharSequence`](fork-shares-a-builder-in-a-char-sequence.md). [A list in a stored record](step-changes-state-through-a-list.md) is open.

**Cost.** A copied result is walked once more, and the state too if the result has ties. It was not measured.
