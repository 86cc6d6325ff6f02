# One ledger of followed files

## The problem

Release 0.4.0 had four ways to decide whether a file had come back. It knew the last 500 deleted files in full, but only the last of each name. It kept 16 bytes of each earlier one,
on the heap. It held back unknown files by their age. And it called a file "the same" if its time of writing came before the time at which its namesake was found missing.
Four cases, each found by a model that was testing fixes, showed the gaps:

| Case | What happened |
|---|---|
| Monday's file is put back after Tuesday's had its name | It was read twice. |
| A file is copied back slowly after 500 others have gone | It was read twice. |
| A file that went under 0.3.0 is copied back slowly | It was read twice. |
| A new object differs from the last only in a row with no line feed | It waited for ever. |

Two [earlier](bugs/digest-is-ignored-once-the-name-is-reused.md) [fixes](bugs/forgotten-file-copied-back-is-read-twice.md) were undone, because a file that waited could be deleted unread, and nobody could say that it was new.

## The contract

A file is its name. Bytes that extend what was last read under that name are growth. A file that provably differs from everything ever read under its name is new.
Any other file waits, holds the watermark, and asks whether it is new or a repeat. A copy under another name is new input.

## Options

Only those marked as chosen or tried were built.

| Question | Option | Verdict |
|---|---|---|
| Where the rows live | Pages of our own format, as the digests had | They would need an index, a cache and merging, all of which keyed state has. |
| | Keyed state, with names given to tasks by key group | Planned files go to tasks by their place in the plan, so that four files keep four tasks busy. Hashing would lose that. |
| | Keyed state with one key group for each task | Chosen. A restart reads nothing ahead. At a rescale, each task scans all rows and copies its own. |
| A name with a million generations | An index by the first record after any header | Files that share a first record would still share one row. |
| | A trie of the trails' marks, eight rows to a node | Chosen. With 3,000 generations that share two records, a file meets fewer than 30. |
| A file that waits | A list beside the partitions, as in 0.4.0 | It held no watermark, and had its own checks for deletion, replacement and renaming. |
| | A partition of which nothing has been read | Chosen. The checks of any unread file cover it. |
| An answer | A new kind of manifest entry, sent to running tasks | It saves a restart, but is a change of protocol for a rare event. |
| | An option of the input in a new version, as `lost=` is | Chosen. It names a hash of the name, the bytes in doubt and the count of that name's departures, so it can't answer a later file. |
| An equal file that was only away | Believe an equal time of writing | `cp -p` of a template has that too. |
| | Believe the inode, time of birth and time of writing together; on S3 the ETag and `Last-Modified` | Chosen. Times are only tested for equality. Amazon dates an upload in parts by its start, which broke the old test of order. |
| A file that returns under another name | Only the old name's task looks for its id | The new name's task could read and commit it after the other had passed the barrier. |
| | Every task keeps the last name of every id | Chosen. It costs one short row for each task and file, in directories only. |

A trail has a mark of 18 bits for the header and for each of the first 64 records, and then one every sixteenth. Marks that collide only make a file ask.

## What went wrong on the way

`LedgerModelTest` holds the code to a model that keeps every record. Its first run failed 12 of 36 seeds, and its second 8. It showed that a file with only a header was owed like a real one.
It showed that after a restart, a file that waited counted as newly come, and so passed for the new name of an equal file that had been deleted. And it showed a gap in the model:
a file that was called a repeat, and then grows past an earlier file with just those bytes, is read on with no second question.

A mark was first the top 18 bits of a CRC32C. Among 3,000 objects that differ in one number, 280 pairs then collided, and one new object asked. A multiplication first leaves 20 pairs, where chance gives 17.

Once equal files could both be new, a rollback or a step back let one pass for both, since what is owed went by name and bytes. Two tests showed the loss. A cursor now also counts the earlier files of its name.

## What stays

Each commit still names the latest 500 deleted files. A step back and a restore learn from those lists what they must find again, and refuse if a list has dropped something. No read depends on them.

Rows from earlier releases have no trail, so they answer "unknown" more often. Under the name of a file that 0.3.0 deleted, or that 0.4.0 forgot, every shorter file asks.
Release 0.4.0 also forgot those files' ids, so an unknown file that is no newer than they were asks too. That time no longer moves.

## A slow rename on S3 can't be told from two batches

Take two producers. The first renames `a` to `b`, which S3 offers only as a copy and a deletion. The second writes two equal batches, `a` and `b`, and its cleaner deletes `a` once its records are published.
Both send `PUT a`, `PUT b` and `DELETE a`, with the same bytes at the same times, so every request of a reader gets the same reply in both. Whatever it does in one, it does in the other.
The first is owed the records once, and the second twice. A reader could instead ask about `b` and publish nothing. But it would have to ask before `a` goes, which may be never,
and so about every object that equals another. Then a copy under another name would not be new input. A reader that publishes `b` after any finite wait doubles a rename that takes longer.

So the wait of 5 s stays. It only ever refuses. That an object is put under its final name, or renamed within 5 s, is an assumption of the guarantees.
`FollowedFolderTest.aBarrierWaitsOnlyForANewCopy` holds the second producer's side.

A model that did not write this proof checked it, and agrees, so the case has left `faults/known`. A rename sends `CopyObject` and not a plain `PUT`, but no reply to a reader says which made an object, and the second producer may copy too.

## Listing a bucket

Each task listed the whole prefix every second or two, and at each barrier. The tasks of one node now share their listings: one that began after the barrier reached the node serves them all.
So the requests grow with the nodes and not with the tasks. One listing for the whole cluster needs a source with a coordinator, which is a change of protocol and was not built.

## The independent check

A model that did not write the ledger ran producers against two nodes, in a directory and on MinIO. Each used one name for new, equal, longer and shorter files, some of them copied slowly, answered for them, and deleted them once they were published.
Meanwhile nodes were killed and paused, and the pipeline was rescaled. A count of every record in and out was the judge. Other runs carried on from 0.4.0, rotated logs, forked, stepped back, and ran `try` and `audit`.

| Find | Fix |
|---|---|
| A reader found its file gone, and the name was used again before the task had dealt with that. The new file was opened twice, and every record doubled. | Only a file whose namesake is still open waits for that to close. |
| A file that was replaced between two listings passed for the old one, or stopped the input as a change, even under `repeats=new`. | A new id counts as a deletion and an arrival: always under `repeats=new`, and otherwise if the bytes are equal. |
| A file that was answered `--new` and then grew past its namesake was read on as growth. A step back across the answer lost its first records. | That answer names the arrival and not the bytes. If the answer has been dropped, a file that was once read as a later one asks again. |
| Two answers at once both succeeded, and one overwrote the other. | The upgrade is based on the version whose options were copied, and is tried again. |
| A file that was called a repeat was noted as owed at the restart, so it could not go before a second restart. | A file that waits with nothing new is not owed. |
| An object that was cut inside one of its first 64 rows was new, so its earlier rows repeated. | `RowMarks` |
| After a restore, one file passed for equal ones of any name, or for a deleted one whose inode it had. | Files are compared by name and generation, and by their whole id. |

A reader goes by name, so it can meet a file's successor before a listing does. Under `repeats=new` it checks the id after each read, or on S3 reads no further than the listed length.
On S3 nothing tells an overwrite from a deletion and an upload between two listings. So under that option each upload is a new file, and the model in `LedgerModelTest` now says so.

For a cut row we first kept only where each line ended, so that any shorter last row with no line feed asked. That held `7` after `1000`, which an older test forbids.
Checksums inside the rows, a sixteenth apart, settle it. Only objects have them. A row that is a whole JSON object is never a cut one.

Before the fixes, both runs in a directory stopped for good, after 12 and 18 files. After them, under `repeats=new`, 435 files in a directory gave exactly their 443,423 records, and 331 objects their 338,758.

### A file that is replaced before any record of it has been committed

Only a file that had given records was compared by its id. An unread one was known by its length and last bytes, and one whose reading was rolled back by the bytes that were read.
So under `repeats=new`, an equal or longer successor passed for it, and its records were lost in silence. All 16 variants in `ReplacedFileTest` showed that.
Both are now compared by their ids under that option, and stop the input as a half-read file does. A file whose first records may be mended is left out.

## What a step back owes

The files that a step back must read again were known by their last 256 bytes alone, since the way on from a deletion is a copy, which has another id. Ten new cases of `ReadSinceTest` ran on without a word.
A later batch with equal bytes passed for the deleted one, even one that was asking at that moment. So did a file that only ended alike.

The commits record each file's id, length and time. If they match, nothing more is read. Otherwise the whole checksum is compared, from the committed position on. A file that passes stops the input exactly
where a pipeline that had not stepped back would have asked, or taken it for new.

| How the owner answers | Verdict |
|---|---|
| Leave out `repeats=new`, as after a rollback | It has no meaning without that option. |
| Believe a file that comes after `status` has said to put it back | A feed of equal batches would answer by itself. |
| `reprise answer` | A question is a partition of which nothing has been read, and lives in a commit. An owed file may be half read, and nothing may commit without it. |
| `put-back=`, beside `lost=` | Chosen, and the only one built. It lapses with the first commit. |

The same work showed that after a rollback, a file that had been rotated to a hidden name counted as still there to read, so its equal successor passed for it.

## Overwriting in place

`cp batch in/a` keeps the inode and the time of birth. Take a file with the bytes X, all read, and a reader that does not look for a moment, as when its pipeline is stopped.

- One producer appends Y. Another truncates the file and writes XY. Both leave the same bytes, inode and times. The first is owed Y, and under `repeats=new` the second is owed XY.
  Asking would stop every log at every line, so the file is read on. That is an assumption of the guarantees. Notifications from the kernel would not help a stopped pipeline, or one on NFS.
- One producer touches the file. Another truncates it and writes X. These too leave the same, but both differ from a file that was left alone, so the file now asks. The price is that `touch` holds the watermark until somebody answers, or by default until the file grows.
- If the time is put back too, only the time of the inode's change moves, as it does for `chmod`, a link or a backup's attribute. We don't ask about those.

A write sets the time just before the length, so a listing can fall between them. A second listing must agree, and if it does, the cost is a question.

A reader that saw the file cut used to fail, and its next attempt found XY and read on. Under `repeats=new` the failure now leaves a note, and the file asks. Ten cases of `ReplacedFileTest` failed first.

A model that had not written them checked the changes to `LedgerModelTest`. The model still demands exact records and questions. But its seeds had been halved, so they are 36 again.
