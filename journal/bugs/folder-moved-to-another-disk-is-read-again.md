# Under `repeats=new`, files that had only moved were read again

**Found by** the independent check of Kafka and folders, a model.

| How it showed | Cause | Fix |
|---|---|---|
| A folder that was the top of a volume was copied to another, and every file was published again. | A move was known only by the folder's inode, which the tops of such volumes share. | A cursor notes the folder's time of birth too. |
| With no times of birth, a file that grew under a hidden name was published again. | Its id holds its time of writing there, so it passed for a new file. | One that has the last file's inode, and extends it, asks. It can't be read on, since a new file may have been given that inode. |
| A batch that replaced one with only a header stopped the input. | Only a file that had given records could have a successor. | So can any that was read to its end. |

**Test.** `MovedFilesTest`. It has other attributes stand for the time of birth, since it can't mount.

**What failed.** With the time of birth alone, the case still failed in two runs of three, probably as its two volumes were made in one tick of the clock. Nor does that time show a subfolder's move. So a file with a new id and the same time and bytes now asks. One that also grew in such a move is still read again.

**Cost.** The folder's new number waits for feature level 6. Either form is read.
