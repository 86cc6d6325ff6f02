# A slow store passed for slow records

**Found by** a model that read [the fix for slow records](slow-records-hold-the-epoch.md), as a lead. No release had it.

**How it showed.** A task with much output waited for the store in the middle of a read. It was called swamped, and its epoch ran again, which gave the store the same output to take once more.

**Fix.** No task of a node is called swamped within 10 s of a wait for room to upload output.

**Test.** `BacklogAndBarrierTest.aTaskThatWaitsForASlowStoreIsNotReported` got "records proved slow" before the fix.

**Cost.** Records that turn slow while the store is behind hold their epoch open until it has caught up.
