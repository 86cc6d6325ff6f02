# Failed tries filled an output's volume

Script: `protocol/full-folder-never-recovers.sh`. The independent check of the protocol, a model, found it.

**Cause.** Each try wrote new hidden copies, and forgot them if one failed.

**Fix.** A leader's node remembers the tickets that it has gathered for a mark, and later tries make only the copies that are missing. A helper whose errand fails deletes the copies that it would have offered.

**A design set aside.** Deleting the leader's copies after a failure is unsafe once it has tried to create the mark, since that may land late.

**Test.** `OutputFolderTest.triesThatFailLeaveOneCopyOfEachFile`.

**Cost.** After a failure, the leader writes the missing copies itself.
