# A change to an object in a stored map or list was lost

- **Found by** the independent check of the manual's caveats, a model, with `wild/change-to-a-maps-value-is-lost.sh`.
- **How it showed.** `tallies.get(depot).count++` counted four visits as 1, 1, 1 and 1. The same line works on the key's value.
- **Cause.** The views of a list, a map and a sorted map decoded a copy for each reading, and forgot it. They forgot what they were given too, so the common `put(key, tally = new Tally()); tally.count++` lost its first change.
- **Fix.** From `Rule.CHANGED_ENTRIES`, `TrackedValues` remembers each object with its entry's key and bytes, and `FieldsLogic` has those that differ stored as each function returns. It applies only to classes that can change, and not to SQL or hosted functions, which put back what they mean to store. It adds more than it deletes, since nothing tracked these objects.
- **Test.** `ChangedEntriesTest` gives the same random calls to the JDK's collections. 29 of its 30 cases failed before.
- **Options.** Failing the event needs the same tracking, and gives the user less. Java's aliasing in full would have changed two programs that were right under 0.7.0: one that fills one object again for each `add`, and one that adds the key's value to a history before it changes that. Both still get copies.
- **Cost.** A copy of the bytes and one more encoding for each changeable object that a call touches. Not measured. A program that relied on two readings of one entry being two objects must now copy one.
- **What remains.** A collection may be larger than memory, so a call tracks only 32 MiB of one, or about 240,000 small entries. A change to an object that was let go is lost. Weak references would make the result depend on the collector, and keeping everything would fill the heap in a loop that only reads.
- **Since then,** what is put is [no longer tracked](../one-rule-for-stored-objects.md).
