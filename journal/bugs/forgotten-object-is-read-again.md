# A forgotten object was read again, and a fork can miss a file

[The ledger's](restart-without-mount-doubles.md) [entries](first-epoch-skips-deleted-files.md) admitted both.

**An S3 object that was forgotten and was put back was read again.** `forgotten-object-is-read-again.sh` showed it, and landing 3 mended it. A file that was copied back into a directory, and so had a new time, was read again too.

An object that is uploaded again has a new time, so only its name and bytes tell it from a new one. With B bits of memory, take more than 2^B different sets of objects that have come and gone. Two of them leave the same memory, and some object x is in only one:

1. x was read and deleted, and is put back. It must not be read.
2. x has never come, and comes now. It must be read, and that is ordinary use, so it must not wait.

So no fix has bounded memory, and we first stopped there. But keyed state has no bound either, and what matters is the rate.

*Fix.* A file that leaves the last 500 leaves a digest of 16 bytes: two hashes of its name, its checksum and its length (`ForgottenFiles`). A new file is read beforehand only if its name's hash is among them. If it starts with the same bytes, it waits, and `status` names it.
The digests are sorted pages in the store, which snapshots name as they name runs of state. So the collector, forks, steps back and repairs treat them as state, and a commit grows by a few names. Pages of like size merge, up to a megabyte or two.

*Test.* `FollowedFolderTest.aFileThatIsWrittenAgainLongAfterItWasDeletedIsNotReadAgain`, in a bucket and in a directory, through rescales. It first failed with 2,401 records for 1,801.

*What was tried or set aside.* Landing 2 held back an unknown object that was over a day older than the newest forgotten one. That caught only a deletion that was undone, and held back old objects that replication added, so it is gone; its test now expects the digest's message.
An object in the store for each deleted file would cost two requests and an inode each. Digests inside the commit would be written again every epoch. A stop at some limit would stop ordinary use, and dropping the oldest would only move the bug.

*Cost.* Each deleted file takes 16 bytes of heap and of state for good: 8 MB a year at one a minute, and 500 MB at one a second. An epoch in which a task forgets files writes one or two more small objects. Each task reads all its input's pages as it starts.
A name that is used again with bytes that start like any earlier file of that name now waits, however long ago that was. By chance a new file can wait too, if both hashes collide, which is one in four billion of the files whose first hash does. None of this was measured.

*What it does not cover.* Files that 0.3.0 had forgotten left no digest. A forgotten file that is copied back into a directory under its final name, and is listed when half of it is there, passes for a new file; the manual says to write under a hidden name.

**A fork can miss a file that is deleted just as it starts.** That is a file which comes after the command's last look at the parent, and is gone before the fork's first listing. Reprise deletes no input,
so a cleaner removed it, going by the parent's commits alone. The same file is lost to any pipeline that is restarting at that moment, since none of its tasks has looked. The manual's rule is that a cleaner leaves all that
was written since the last committed epoch began, and it now says that this holds for a fork too. So no promise is broken, and it has no script. Asking the parent once more after the fork's first listing would
close this one window and leave that of each restart, so a cleaner would still have to keep the rule.
