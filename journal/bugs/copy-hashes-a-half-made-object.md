# A copy hashed a half-made object, and views of state were not copied

Scripts: `copy-hashes-a-half-made-object.sh` and `emitted-view-reaches-state.sh`.

**Found by** a tester of clients, a model. The first came from [the copies](fork-shares-one-object.md) themselves.

| How it showed | Cause | Fix | `SharedObjectsTest` failed with |
|---|---|---|---|
| A fork of a line that knows its order threw, or the order's set did not find the line. | In a cycle, a copy was put in a set before its fields were filled. | Once a cycle is met, sets, maps and queues are filled last, and no record's constructor is run. | `because "this.id" is null` |
| A step changed state through an emitted `values()` or `keySet()`. | A view has none of the state's classes, and one that was no list or set had no copy. | Any view that allows changes counts as state's if that has a collection. Entries are copied too. | `[10L, 21L]` for `[10L, 20L]` |
| A synchronized set was shared between branches. | It might have hidden a comparator. | The copy has that of the set behind it. | `[1L, 0L]` |

**What failed on the way.** Filling every table last was set aside, since a record's constructor would then copy an empty one.

**Cost.** Tables in a cycle are filled twice. An emitted view of a large table that is no constant is copied for each record, if the state has a collection. Neither was measured.
