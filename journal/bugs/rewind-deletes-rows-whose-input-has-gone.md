# A rewind still deleted rows whose input had gone

**Found by** the last landing's tester of the operator's tools, a model. [Putting tables back](restore-leaves-stale-rows-in-a-table.md) caused it.

**How it showed.** `--republish` deleted rows for good that had come from a bounded folder's deleted file, from a partition or an input that was added later, or from a topic that was made again. It also refused to fill a new table from a backup, because an input had lost a record.

**Cause.** `RereadCheck` looked only at the cursors that the epoch had, and only at their offsets. And keys that were to be filled in counted as keys to take back.

**Fix.** An input counts from the first version that read it, and a new partition from its beginning. A topic must have the cursor's id, and reach its offset. A node lists a bounded folder. A new place counts no keys.

**Test.** `RewindIT.noRowIsTakenBackWhoseInputHasGone`. Only the tester's script shows the new table. The test was written with the fix, and not run without it. The original script showed the failure.

**What was left** is in [a later entry](rewind-misses-four-kinds-of-lost-input.md).

**Cost.** One more listing for each bounded folder.
