# Followed files that a rollback would forget

## The problem

A commit holds a position for each file that it knows. The next attempt stops if one of them is missing and was not read to its end. That
left three silent losses, each now a case in `ChangedInputTest`, where the old code ran on without a word:

1. A file came, was read and was deleted between two commits. The manual admitted this one.
2. A file was committed as read to its end, then grew, was read and was deleted. Its position said that it could be forgotten.
3. A new file was deleted while it still had a backlog. The task failed with "put it back", and the restart that this very failure caused
   had never heard of the file. The pipeline healed itself by losing it.

## Options

| Design | Why not |
|---|---|
| Read a new file only once a commit has its name | Its output comes an epoch later, 30 s by default, while it holds the watermark. Case 2 stays. |
| Let a position say "read to its end" only after a whole quiet epoch | Case 1 stays, and files that were rightly deleted would stop the pipeline. |
| Read the lost lines back from the source's log | Logs may be shed, and those of a failed epoch are not durable. Output must not depend on recording. |
| Tell the leader | Leaders die with their tasks. |
| A durable note before each first read of a file in an epoch | The task would wait for the store once for each file and epoch. |
| The same note, in the background | Chosen |

Only the last was built. Waiting for the note would buy nothing that can be observed: until an epoch commits, a file that was read but not
yet noted is like one that came and went between two listings, and no reader of a folder can know of that one. The note adds at most
250 ms and one write to the listing's second. The exception is case 3, where the deletion causes the restart, so there the task does wait.

A note has the checksum of the last bytes read, so another file of the same name does not pass for it. Notes are data objects of their
attempt and epoch: one listing that starts after the last commit finds exactly those that count. The epoch alone would not do. An attempt
that died in epoch 8 with 7 uncommitted leaves notes of 8, which the next attempt's commit of 7 already covers.

The price is a small write for each source task and epoch in which a file moved, and up to four a second if files wake one by one.

A stop that can't be undone is no better than a loss, and "put it back, or cancel" gave up the state. `lost=FILE` is an option of the input,
so the manifest records what was given up.

## Renames and open quotes

A renamed file was recognised only by its length or its stem, so `current`, renamed `monday` after one more line, was read twice. Now any
file that is new since the last listing is compared, by its last 256 bytes first. One that had given only a header is left out of that,
since every file of its kind starts so.

A quote that is never closed made its file look caught up. It went idle, the watermark moved on, and the rows behind the quote would have
come out late. Such a file now holds the watermark and is named in `status`. Ending the row after some time instead would make the records
depend on how fast the writer was.

## Files that come back

A file that was read to its end and then missing was forgotten. A folder that was moved away for three seconds therefore had every line read twice.

| Design | Why not |
|---|---|
| Believe a deletion only after some time | Any longer outage still doubles the input, and a name that is used again sooner looks like an edit. |
| Wait when the directory itself is gone | It misses one file that is hidden and put back, and a restart under an empty mount point. It is kept beside the next, because it also holds the watermark. |
| Remember what was read of each deleted file, in the snapshot | Chosen |
| Remember it in an object for each file | It has no bound, but each new file costs a blocking read, and the objects would have to roll back with the epoch. |

Only the chosen two were built. A file is its name and its bytes, which is what a file that is deleted and written again between two looks already was. Inodes
don't survive a remount or exist on S3. One case stays ambiguous: the same bytes, written after the deletion, may be a restored file or the same batch sent on purpose.
That file waits, and is named in `status`. Failing the task instead would have rolled back the very note of the deletion.

The memory is bounded, since every commit holds it. Dropping the oldest at each deletion would forget most of a large folder that blinks, so an entry goes only when a
new file comes.

## Going back

The snapshot of an earlier epoch says that a file was read to its end, or has never heard of it, so a step back passed over files that had been deleted since. The command
now reads each commit from that epoch on, and puts what they read into the snapshot that it restores. Tasks treat that as they treat a rolled-back attempt's notes.
The check is not made by the command, which may not be able to see the folder.
