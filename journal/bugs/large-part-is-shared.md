# The branches of a fork shared a large inner object

This was mended after release 0.4.0 by [making records again](../making-records-again.md), and its case is now in `RemakingTest`. What follows is how it stood in that release.

Script: `large-part-is-shared.sh`. **It is still open.** The attempt below was undone, but for its `Matcher` and its `Changes`.

**Found by** a fixer, a model, as the limit of [an earlier fix](branch-sees-a-change-to-an-uncopied-object.md).

**How it showed.** One branch emptied a record's basket of 2,000 items, and the other counted none. A `transient` set and a `Matcher` were shared in the same way.

**Cause.** Size was all that told a record's own part from a catalogue, which is too slow to copy for each record.

**The attempt.** A catalogue comes again, and an own part does not. So each fork remembers, weakly, the large objects that it has seen (`Sightings`), and copies a large part but for those. A `transient` field's object is treated alike.
Such a memory had been set aside because a replay starts without it. The fixer thought that this no longer showed, since a later branch now gets copies of only the objects that changed, and of their holders (`Changes`).
A catalogue that is copied at first sight is found unchanged, and the branch gets the original.

**Its tests** were in `ForkedPartsTest`. Five failed before the fix, such as `eachBranchHasItsOwnLargePart` with `[50000L, 0L, 0L, ...]` and `eachBranchHasItsOwnMatcher` with `[1L, 5L, -1L]`. The others guard catalogues, caches and services.

**What failed on the way.** The first version remembered only objects with over 1,000 values behind them. Records that entered a network of 200,000 nodes each walked around those: 20,000 records took 15 s in a tree or a grid,
and over 40 s in a random graph. Now such a network's class is shared, and they take 3 to 5 s with the submission. A table takes 1 to 3 s. These are single runs, on a node of 256 MB.
Set aside untried: no limit on the first copy, which would need the heap of a second catalogue; one memory for all forks, by which a third branch would take an own part for a known one; and telling a catalogue by its being reachable from
the pipeline's fields, which takes a walk of it to prove that a part is not.

**Why it was undone.** A tester of fixes, a model, broke it with `catalogue-with-a-memo-is-cloned.sh`. A product's price was kept in a memo, in the catalogue or in the product. The memo counted as a change, so at first sight the later branch got a clone of
the whole catalogue, and did not find the product in a set. Later records were right. A replay has another first record, so captures failed their audit. Release 0.3.0 answers rightly.
Filling a memo can't be told from changing a basket, so the memory can't be hidden from results. To copy `transient` fields without any memory was set aside too: a small catalogue would be cloned whenever its memo missed, and that is in no snapshot either.
Now large objects and `transient` fields are shared again, and a fork remembers nothing.

**Tests.** In `ForkedPartsTest`, `aMemoInACatalogueCostsNoRecordsEntryItsIdentity` and `norDoesOneInTheEntry` failed with the attempt in place. The tests of what was undone went with it.

The JDK's iterators were shared too, [until landing 4](iterator-is-shared.md). That landing tried nothing more for large parts. A record's own object is also large if it points to a table or to a cache that has grown, so with a cache a replay can differ.

**What stays.** A `Matcher` is copied, and a later branch gets copies of only the objects that changed and of their holders. What changed is copied twice, which was not measured.

Copies at forks were already dear: before the attempt, `order-ledger` took 60 s of CPU for 3 million events with them, and 23 to 26 s without. That was not measured again.
To keep and check one small order with a list took 8 to 13 µs before the attempt, and 7 to 14 µs with it, on a machine too busy to tell the two apart.
