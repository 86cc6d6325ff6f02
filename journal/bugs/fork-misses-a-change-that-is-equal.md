# A fork missed a change that `equals` overlooked

**Found by** a tester of the core, a model, with `fork-misses-a-change-that-is-equal.sh`.

**How it showed.** One branch replaced an order's items with discounted ones, which were equal by their ids. The other branch wrote the discount.

**Cause.** An unchangeable part counted as the same if it equalled the old one.

**Fix.** Only the JDK's values are compared by `equals`, and others by identity.

**Test.** `ForkedPartsTest.aChangeThatEqualsOverlooksIsAChange`, which failed first.

**Cost.** A later branch gets a copy after such a replacement. It was not measured.
