# Following keys through the code missed changes, and refused ordinary upgrades

**Found.** The first tester of [that analysis](../following-keys.md), a model, before any release had it.

| It | Cause | Fix |
|---|---|---|
| Passed a key that reads a static field, which `define` had set otherwise | Only the setter's code counted, and parameters only below the definition's package. | A plain value counts as `define` left it, in sibling packages too. |
| Passed a changed `toString` that only the JDK calls | The types of fields were never met. | They are. |
| Passed those two though a capture showed them, where 0.7.0 refused | Samples stopped at 128 KiB once the code had "settled" the key. | `upgrade` takes all its samples again. |
| Passed a new key on one of two edges, or another case of a sealed key | A subset of the keys passed for a new input, and classes were not compared. | Edges are matched one by one unless their number has changed, and a case counts by its name. |
| Refused every upgrade of a pipeline with `Predicate.not`, `andThen` or `Function.identity` | Describing a hidden class threw. | Such a function counts by its class and what it captured. That needs `java.util.function` to be opened. |
| Refused unchanged code with a hosted lambda, a hash table of enums, a lock, or a static beside one that changed | Addresses, identity hashes and the whole static initializer were digested. | None of them is. |

A second tester then tried those mends, and found more.

| It | Fix |
|---|---|
| Hung in a static initializer that production never ran | Only the classes that `define` has loaded are read. |
| Refused a static that holds the time at which its class was loaded | Such a class's constants count by its initializer's code. |
| Passed a change inside a static object or list of records | The pipeline's own objects are read too, four levels deep. |
| Passed a new key on one of three edges, and one behind `reversed()` | Each edge is matched only once, and a reversed comparator is turned back. |

Those have six more cases in the test below. We did not run them without the fix, but the tester's scripts failed. 
A third tester found seven more, four of them worse than in 0.7.0.

| It passed | Fix |
|---|---|
| A key from the other side of a self-join | Each side's origins are marked as that side's. |
| The `name()` of an enum constant that was renamed | That call counts with the enum's code. |
| Any change to an aggregate that fills or changes its total in place | Such a one counts by a digest of its code. |
| A change in the body of an enum constant | Those bodies are followed. |
| A change in a filter that sets a field which an earlier step sets too | A filter counts if its own code sets any field. |
| One case taking another's key, a static map of functions, and a formatter's zone | [The rules for conditions and for the defining code](some-changes-were-only-sampled.md) cover them. |

Those four got through because an equal expression was trusted where no sample had reached the operator. It now is only if the key is copied from fields, or all the code before it is the same. So a fix before a computed key asks, as in 0.7.0, if no sample gets there.

A fourth tester passed a key from a list that a filter changes. A filter now counts if it may change a collection, and a key that was never followed no longer passes for a copied one. That tester also found that adding a field or an enum's constant now asks, since a digest has all of a class that it meets. That is open.

**Test.** The first eleven cases of `OriginChangesTest.onlyAChangeOfTheKeyCastsDoubt` all failed without the fix. The hosted lambda has the tester's script and the Flink scenario of `faults/promises`, which had been eased with `--keep-state` and is as it was again. Nothing in CI tests that `upgrade` takes all its samples.

**Cost.** A constant inside an opaque object of the JDK is now only sampled, as in 0.7.0. The tester also timed an upgrade of ten steps with Jackson at 22 s against 5.7, and that is open.
