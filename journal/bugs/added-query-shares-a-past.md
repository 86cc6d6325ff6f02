# A query that an upgrade added shared an input that had ended, or an operator's past

**Found.** The independent check of SQL's queries, a model, found it with `added-lookup-finds-an-empty-table.sh`, `added-join-finds-no-constants.sh` and `new-insert-retracts-what-it-never-wrote.sh`.

**Cause.** Equal steps are run once, also if one of them is new. And `ScriptMeanings` let any new output through.

**Fix.** The upgrade refuses a join or lookup with a new or changed side whose rows have all been read, and a new output that takes retractions from an operator with state. An input or operator for each query would have been right for new scripts. But it would have split those that 0.5.0 shares, and so have fed their tables in twice.

**Test.** Three cases of `ScriptUpgradeTest`, written with the fix and then run on 0.5.0.

**Cost.** Such a query must read a second declaration of its table.
