# A step changed state through a record's list

Landing 5 fixed this for results that are made of records and collections. A narrower form is open.

- **Found by** a tester of the core, a model, in landing 4.
- **How it showed.** A `process` stored and emitted a record with an `ArrayList`. A `map` behind it removed an entry, and the state lost that too.
- **Cause.** Results were kept apart from state only if a decoded state could change. A decoded record's list can't, but this one was the code's own.
- **Fix.** Beside such a state, a result of records and collections is copied, unless only sinks take it. A collection that is large, made for several threads or held by the code is shared, unless it belongs to the state. Each collection is judged alone, so a cache that grows does not decide whether a list beside it is copied. Captures of earlier releases replay without the copy.
- **Tests.** In `ResultsApartTest`, `aStepDoesNotChangeTheListOfARecordInState` and `aListThatIsStoredAfterItIsEmittedIsKeptApartToo` failed first. Three others there guard tables, caches and decoded lists.
- **Set aside.** To use the copy that a state of classes gets would have brought its open bugs, a stall on a late table and a helper copied without its lock, to pipelines that have neither. To copy only what the state holds would walk the state for each result, and miss a state that is set after the emit.
- **What failed on the way.** The first version searched captured tables for ties, which made a run ten times as slow, and it copied decoded lists. The copy also kept such operators from having kernels, which `KernelsTest` showed. Kernels now translate the functions without it, as they do at a fork.
- **What is left.** A result that also has a lambda, an array or an object of a plain class is not copied (`faults/known/value-fixes/step-changes-a-record-in-state-beside-a-lambda.sh`). Nor is a collection of over 1,000 values that is emitted in another record and stored only afterwards, or that allows no change but has elements that do. Release 0.3.0 copies none of these either.

**Cost.** These are seconds for a `submit` of 100,000 records, in one run each on three cores of a crowded machine, so they are rough.

| The result has the state's list of up to ten numbers, and | Before | After |
|---|---|---|
| nothing else | 2.1 | 3.6 |
| a captured table of 300 by 300 | 1.9 | 3.2 |
| a table of 300 by 300 that is loaded after `define` | 1.8 | 23.7 |
| a table of 20 by 20 that is loaded after `define` | 1.4 | 15.2 |

A list that is emitted once for each of its elements is copied each time. For one that grew to 500, the run took 6.6 s against 2.1 s.
