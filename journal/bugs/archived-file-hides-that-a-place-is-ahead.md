# An archived file hid that a place was ahead

**Found by** a tester of the fourth landing, a model.

**How it showed.** A followed file was read, archived, and put back for a step back into a new folder. An upgrade back to the old folder then passed without `--republish`, and doubled its records. Another tester did the same with a fork.

**Cause.** `LeftPlaces` counted only the positions in snapshots, which lose a file once it has left its folder.

**Fix.** The epoch that a pipeline went back to lists the files that it must read again. Until its count of records covers those, it is behind every place that it or a relative has used.

**Test.** Three cases of `StepBackPlacesTest`, each written first and seen to fail.

**What failed on the way.** The first fix compared the two whole counts of records. A third tester showed that it refused pipelines which had caught up, since a count starts without the files that had left.

**Cost.** One more read of the manifest when an output moves. If that epoch has been collected while the pipeline is still behind, positions alone decide, as before. A tester showed that with a fork that keeps no captures, so it is [still open](../../faults/known/admitted/archived-file-hides-that-a-relative-is-ahead.sh). A mend would store what is owed in a note of its own.
