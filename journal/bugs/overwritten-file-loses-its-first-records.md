# An overwritten file passes for one that grew

**Found by** the independent check of `admitted/`, by a model.

**How it showed.** Under `repeats=new`, `cp` put the lines 1 and 2 over a file that had the line 1. Only the 2 was read.

**Cause.** An append of the line 2 leaves the same file, and must give only the 2. In 200 trials of each on a local disk, both kept the inode, its time of birth and its generation number. Both gave a watcher that read afterwards just the inotify events open, modify and close, since the kernel merges the truncation's event with the write's. A reader that is stopped or paused at that moment has only these to go by, so it must answer both alike, and is wrong for one.

**Fix.** None. A reader that does see the file cut asks, as it did before. Asking at all growth under `repeats=new` would stop every rotated log at each line.

**Test.** `faults/known/admitted/overwritten-file-loses-its-first-records.sh` still shows it.

**What failed on the way.** The kernel's notices were tried, as above. A watcher that reads between the two events might see both, but an append of two writes gives two as well.

**Cost.** None.

## An independent check

A model that did not write the above tried to refute it. **One premise is wrong, and the conclusion holds.**

The kernel merges an event only with the one just before it. With watches on both the file and its folder, their events alternate, and none is merged. A watcher that read afterwards got these on Linux 7.3.

| The writer | The file's events |
|---|---|
| `cp` | open, modify, modify, close |
| An append in one write | open, modify, close |
| An append of the 2, and then of its line feed | open, modify, modify, close |

So the first and the last still look alike, and the last is how many programs write a log. A pipeline that is stopped, or a writer on another machine, gives no events at all.

The rest was only reasoned. A truncation may give the file other blocks, but so does an append on a file system that copies on write. A lease would hold the writer's `open`, but only while the reader lives, and it does not show whether the file will be cut. A notice would have to come at every append, so there is no silence to end.

## Release 0.7.0

A feed now [declares](../declared-feeds.md) whether its files are batches or logs, and a file in doubt asks.

## Release 0.8.0

The row stays for the default, `repeats=ask`. `faults/known/wild/batch-overwritten-in-place-loses-its-start.sh` writes `a` and `b` over `a`, with no truncation. An append of `b` leaves the same inode, birth, length, bytes and time, and the same open descriptor reads the same bytes from both. So [keeping the file open](log-deleted-with-unseen-lines.md) shows nothing here. One history is owed `a` twice, and the other once.
Only asking at every file's first growth would lose nothing. That would stop each healthy log under the default, whose declaration is that files may grow. `repeats=new` is that question, asked for good.
