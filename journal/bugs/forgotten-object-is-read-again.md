# Two limits of a followed folder that stay

[The ledger's](restart-without-mount-doubles.md) [entries](first-epoch-skips-deleted-files.md) admitted both.

**An S3 object that was forgotten and is put back is read again.** `faults/known/inputs/forgotten-object-is-read-again.sh` shows it. In a directory such a file keeps its old time, and waits.

We had argued that an object which is put back has a new time. That is wrong where a deletion is undone in a bucket with versions, and there the kind is now mended in part. Listings keep each object's time, and an unknown object waits if it is over a day older than
the newest that was forgotten. The day is there because a sound object may bear the time at which its upload began. `FollowedFolderTest.aForgottenObjectThatComesBackWithItsOldTimeWaitsAndASlowUploadDoesNot` first failed with the record twice in the output.
It was not tried on a real bucket with versions. The cost is that old objects which replication adds, with their own times, now wait for an operator as old files do in a directory.

An object that is uploaded again does have a new time, so only its name and bytes tell it from a new one. With B bits of memory, take more than 2^B different sets of objects that have come and gone. Two of them leave the same memory, and some object x is in only one:

1. x was read and deleted, and is put back. It must not be read.
2. x has never come, and comes now. It must be read, and that is ordinary use, so it must not wait.

So no fix has bounded memory. One without a bound exists, and we did not build it. An object in the store for each deleted one would grow for as long as any S3 input is cleaned, and add two requests for each object. Forks and steps back would need their own copies.
Packing checksums only moves the limit, and a filter of fixed size holds new objects back more and more often. The manual promises the last 500.

**A fork can miss a file that is deleted just as it starts.** That is a file which comes after the command's last look at the parent, and is gone before the fork's first listing. Reprise deletes no input,
so a cleaner removed it, going by the parent's commits alone. The same file is lost to any pipeline that is restarting at that moment, since none of its tasks has looked. The manual's rule is that a cleaner leaves all that
was written since the last committed epoch began, and it now says that this holds for a fork too. So no promise is broken, and it has no script. Asking the parent once more after the fork's first listing would
close this one window and leave that of each restart, so a cleaner would still have to keep the rule.
