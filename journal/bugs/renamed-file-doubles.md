# A followed file was judged only by its own reader

This covers `renamed-file-doubles`, `deleted-with-unread-lines`, `rotated-away-loses-tail`, `equal-files-look-renamed`, `link-to-sibling-doubles` and `s3-last-line-never-read`,
from the check of the connectors, and `renamed-back-stays-stuck`, from the check of the promises. Both checks were made by models that did not write the code.

## How it showed

A renamed file was published a second time before the pipeline stopped, and renaming it back left the pipeline demanding the wrong name. Lines were lost in silence if their file was deleted while
another had a backlog, or was rotated out of `files=`. Deleting one of two equal files stopped the pipeline for good. A link beside its target doubled every record, and an S3 object's last line was never read without a line feed.

## Cause

Only a file's reader judged it, by name and bytes, and only when it next had a turn. A file that is ahead in time may get none. New names were opened unchecked, perhaps by another task.

## Fix

`FolderLedger` compares each listing with the last, and lists afresh before each barrier. `FolderLister` gives it inodes and times of birth, and the names that are not input. Cursors note the id, so the comparison spans restarts.
The task of a new name refuses a file that it has listed under another (`FormerNames`), and the task of the old name looks for its bytes (`FileFate`). A file that an attempt saw is no longer demanded once it is found under another name (`OwedFiles`).

## Tests

`FollowedFolderTest` has a case for each script. `FollowedFolderModelTest` does random appends, renames, removals, returns, dropped mounts, restarts and rescales, with barriers that reach the tasks at different steps,
and an operator who does only what a message asks. It runs 60 seeds, and passed 1,500 (`-Dseeds=1500`). Both drive the new `SourceIntake.beforeBarrier`, so they do not compile against the old code; the scripts show the bugs there.

## What failed on the way

- The model found that one file could be committed unread under one name and read under another, after which the messages sent the operator back and forth for ever. An unread name now gives way to the other.
- It also found that a file which came back within the millisecond in which it went was taken for a copy.
- Remembering only the id made a held copy look renamed when it was given another name, as the message asks. The task's own reading must have the same id.
- The first version lost the line after an object's completed last line, since it called the file caught up too early.

A model that tested the fix then found these, of which it had caused the first three:

| Script | Cause | Fix |
|---|---|---|
| `turnover-of-objects-stalls-a-prefix` | Every file that went was compared with every new one, by a read. | Each new file's start is read once, and an object must have the same length. |
| `archive-folder-fills-the-heap` | Each listing kept every file that is not input. | It keeps only known inodes, and enters hidden folders only when a file has left, and now and then in the background. |
| `pipe-in-a-folder-is-refused` | The lister refused what is no plain file. | It passes over that. |
| `reused-name-and-a-crash-stop-the-pipeline` | After a rollback, a new file was held to the position of the deleted one whose name it had. | The note that it was opened at its start shows that the old one had gone. |
| `unread-file-is-replaced-in-silence` | With nothing read, any file passed for the same. | The cursor notes the listed length, and a shorter file stops the pipeline. A longer one still passes, since a mended first line looks the same. |
| `tasks-disagree-on-a-hard-link` | Each task took the name that it had listed first, so a file was read twice or not at all. The fix had caused the latter. | A task that could disagree fails, and the next attempt goes by the commit or by order. Links that keep coming faster than epochs keep it restarting. |
| `empty-file-and-a-crash-stop-the-pipeline` | A note of an empty file was owed. | It is not, and the file is noted again once it has bytes. |
| `hard-link-at-submission-doubles` | Both names were planned. | Only the first is. |
| `lost-does-not-pass-a-truncated-file` | A bounded file that was cut before its position ignored `lost=`. | It ends there. |

Listing for each barrier could also take up all of a task's time, so a backlog now gets twice as long between barriers. `SlowListingTest` came later, and with that fix undone it read no record after the first barrier.

## What is left

The model also found a double that remains, and it now avoids that case. A file is renamed before the task of the new name has ever listed the old one, and the task of the old name has just passed the barrier or lost its mount.
On S3, where a listing gives no id, the first condition always holds. The manual states this. Closing it needs the leader to compare the tasks' snapshots, which was not tried.

## Cost

Each task lists the folder once more for each barrier, on its own thread. A followed file's position is about 70 bytes longer, and a new S3 object costs one more request. None of this was timed.
