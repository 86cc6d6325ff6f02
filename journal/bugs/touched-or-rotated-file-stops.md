# A touched file asks, and a rotated log stops its input

**Found by** models, in earlier checks of followed folders. Neither loses a record. Both are open, and the arguments here have had no independent check.

A reader sees only what a folder holds when it looks. If two histories leave the same there and need different records, any reader that goes on is wrong in one of them.

| What the reader sees | One history | The other |
|---|---|---|
| Under `repeats=new`, the same inode and bytes with a later time, and then perhaps more bytes | `touch`, and an append. The first bytes must not be read again. | `cp` of an equal batch over the file, or of a longer one that pauses there. They must. |
| The file under a name that is not input, and other bytes under its old name | A rotation. The new file must be read from its start. | `sed -i.bak`, or an editor that keeps a backup. Its records have been read. |
| The same inode, with fewer bytes | A truncation once all was read. Nothing is lost. | A line was added just before it. That line is lost, which must not pass in silence. |

`repeats=new` is the user's word that the second row is a rotation, and the input then goes on.

**What was tried on paper.** Taking growth after a touch for an append is wrong for the slow copy. The kernel's notices would tell some of these apart, but not while the pipeline is stopped, on NFS or on S3.

**Test.** The cases `touched-file-asks.sh` and `rotated-log-stops.sh`, which are expected to fail.

## Release 0.7.0

A feed now [declares](../declared-feeds.md) whether its files are batches or logs, and a file in doubt asks.

## Release 0.8.0

The rotated log of the second row no longer stops its input either. It asks, before anything is read, and `repeats=rotated` answers for good. `RotatedLogTest.aFileThatMayBeAnEditOfTheLastAsks` replaces the case `rotated-log-stops.sh`, which wanted the log to be read with no such word and so still fails.
