# Under `repeats=new`, files that had only moved were read again

**Found by** the independent check of Kafka and folders, a model.

| How it showed | Cause | Fix |
|---|---|---|
| A folder that was the top of a volume was copied to another, and every file was published again. | A move was known only by the folder's inode, which the tops of such volumes share. | A cursor notes the folder's time of birth too. |
| With no times of birth, a file that grew under a hidden name was published again. | Its id holds its time of writing there, so it passed for a new file. | One that has the last file's inode, and extends it, asks. It can't be read on, since a new file may have been given that inode. |
| A batch that replaced one with only a header stopped the input. | Only a file that had given records could have a successor. | So can any that was read to its end. |

**Test.** `MovedFilesTest`. It has other attributes stand for the time of birth, since it can't mount.

**Not mended.** By the code, a subfolder that is moved to another disk and linked back is still read again. That was not run.

**Cost.** The folder's new number waits for feature level 6. Either form is read.
