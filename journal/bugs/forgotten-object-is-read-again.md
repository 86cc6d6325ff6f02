# Two limits of a followed folder that stay

[The ledger's](restart-without-mount-doubles.md) [entries](first-epoch-skips-deleted-files.md) admitted both. No code was changed for them.

**An S3 object that was forgotten and is put back is read again.** `faults/known/inputs/forgotten-object-is-read-again.sh` shows it. In a directory such a file keeps its old time, and waits.
An object that is put back has a new time, so only its name and bytes tell it from a new one. To know those of every object that was ever deleted takes memory that grows for ever. With any bound there are
two histories with the same memory, of which one has read the object and the other has not, so one of them goes wrong. A filter of fixed size would hold new objects back more and more often.
The manual promises the last 500.

**A fork can miss a file that is deleted just as it starts.** That is a file which comes after the command's last look at the parent, and is gone before the fork's first listing. Reprise deletes no input,
so a cleaner removed it, going by the parent's commits alone. The same file is lost to any pipeline that is restarting at that moment, since none of its tasks has looked. The manual's rule is that a cleaner leaves all that
was written since the last committed epoch began, and it now says that this holds for a fork too. So no promise is broken, and it has no script. Asking the parent once more after the fork's first listing would
close this one window and leave that of each restart, so a cleaner would still have to keep the rule.
