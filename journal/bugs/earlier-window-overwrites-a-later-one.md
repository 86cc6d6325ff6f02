# One key's rows lost their order

**Found.** The independent check of SQL's queries, a model, found it with `earlier-window-overwrites-a-later-one.sh`, `lookup-reorders-rows.sh` and `last-row-by-proctime-is-not-the-last.sh`. Keyed tables and deduplications were left with an old row.

**Cause.** Four kinds of window operator divide rows by key and window, and a lookup divides them by its own key. So one key's rows came from several tasks. And operators that hold rows dropped the role of `PROCTIME()`, so a later deduplication compared stored milliseconds.

**Fix.** `OrderNeeds` finds the steps whose order something later uses. `Reordering` then adds an operator that holds a key's window results until the watermark passes them. Around a lookup it adds one that numbers the rows, and one that gives the results by number. A held `PROCTIME()` keeps the weaker role `ARRIVAL`, which only a rank uses.

**Options.** Dividing windows by the query's keys alone, a lookup on one task, and the full role for `PROCTIME()` are all simpler. Each changes stored state, so no script of 0.5.0 could have been upgraded. A broadcast table is limited to 64 MB. These were reasoned through, and not built. The first try refused the upgrade of a lookup, since `ScriptMeanings` compared the fingerprint of a list's records. It now compares their fields.

**Test.** `KeyOrderTest`, which was written with the fix and then run on 0.5.0.

**Cost.** One more shuffle after such a window, and two around such a lookup. Speed was not measured. An output with no key gets neither, and so no order.
