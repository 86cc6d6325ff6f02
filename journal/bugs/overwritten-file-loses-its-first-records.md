# An overwritten file passes for one that grew (open)

**Found by** the independent check of `admitted/`, by a model.

**How it showed.** Under `repeats=new`, `cp` put the lines 1 and 2 over a file that had the line 1. Only the 2 was read.

**Cause.** An append of the line 2 leaves the same file, and must give only the 2. In 200 trials of each on a local disk, both kept the inode, its time of birth and its generation number. Both gave a watcher that read afterwards just the inotify events open, modify and close, since the kernel merges the truncation's event with the write's. A reader that is stopped or paused at that moment has only these to go by, so it must answer both alike, and is wrong for one. That argument has not been checked independently.

**Fix.** None. A reader that does see the file cut asks, as it did before. Asking at all growth under `repeats=new` would stop every rotated log at each line.

**Test.** `faults/known/admitted/overwritten-file-loses-its-first-records.sh` still shows it.

**What failed on the way.** The kernel's notices were tried, as above. A watcher that reads between the two events might see both, but an append of two writes gives two as well.

**Cost.** None.
