# A filter before a GROUP BY could not change

**Found.** The independent check of SQL's queries, a model, found it with `filter-before-a-group-cannot-change.sh`.

**Cause.** The digest of a flow's retractions covered every filter beneath it, also those on rows that are never retracted.

**Fix.** Each part has a second digest without those, which is compared if both versions have it. The first stays for upgrades from 0.5.0.

**Test.** A case of `ScriptUpgradeTest`, written with the fix and then run on 0.5.0.

**Cost.** None is known.
