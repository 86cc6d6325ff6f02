# Knowing that a store has lost history

## The problem

A store that was put back from a backup simply ran. It gave the same epoch numbers and the same file names to other records, and Reprise then inferred the restore from how sinks behaved
and from the times in nodes' notes. Each fix added a guess: whether a sink had the habit of discarding, whether an epoch was owed, whether two paths were one place, whether a note was
ten minutes too old. Thirteen cases in `faults/known` were open, among them four that lost or doubled records in silence. A running store could not be backed up at all.

## What is recorded now

| Fact | Who records it | What it replaces |
|---|---|---|
| Which store a pipeline lives in | Its first leader, in the manifest: a random object, with its folder's inode and time of birth, or its time on S3 | Waiting for a sink to notice |
| Which attempt made a part | A token in the manifest, and in the part's name | Names that came again |
| Who wrote to a place last | A stamp in each folder's mark, and in `Sink.Marks` | `handOver`, the `-next` group and `forks/handover` |
| That a commit was lost | Whoever finds its stamp, in `footprints/` | Owed epochs, `told/`, and comparisons of times |
| What the operator accepted | `Entry.Restored`, which begins a timeline | Deciding when a note was "settled" |
| Where an epoch was published | `Deliveries` | Working it out from the newest version |

## Options

**One mark for a whole family** was the plan. With a parent and a fork in one place, the parent's mark could cover the only sign of a lost fork, and a backup has no common instant for two
pipelines. So each writer has its own. In a folder that costs nothing, since the stamp rides in the epoch's mark. In Kafka it is one more offset commit for each epoch, and a leader lists the
groups once, which also finds marks under another `prefix`.

**Keeping every token for ever** would answer exactly for any old stamp, but grows with each restart. An expired epoch is instead known by its timeline and by how far the deliveries got.
That is sound for places, since nothing is delivered before they are checked. A node's stamp of an expired epoch counts as the store's own.

**Deleting a lost history's marks under `--republish`** would hide them from the restore of a second backup. The output takes a new name in the place instead, and the restore lists the stamps
that it accepted.

**A note of what was read** was to stand in for the operator's word if it was surely the last, but [none is](#no-note-is-surely-the-last). A node's may be an earlier leader's, so it can only name files. A folder's marks missed every epoch
that had no output, such as an hour's worth before a window closes, so those epochs now write `.commit`. Our first version also trusted a folder that the lost history, or an earlier restore,
had left. Both now write `.left`.

**A backup under an ordinary hold** fails for a pipeline that records nothing, since a hold keeps only captures. Copying again from a later position never ends if the link is slower than the
staged output. So a backup's hold also keeps the state and the output of gaps. `BackupTest` stalls a copy until its pipeline has ended and been swept.

**A plain `RENAME_WHITEOUT`** lets a slow leader move another's whiteout into view, where a reader finds a device. So each try first renames the copy to a name of its own.

**The token follows the part's number, after a dot.** Patterns that take a name apart up to its first dot, or that end in `*.jsonl`, still work.

**`upgrade --redirect` still ends the wait** if it leaves nothing else to decide, so the steps of release 0.4.0 work for a pipeline that publishes to folders.

## An aborted upload behind a reader can't be told from a file that was taken

A leader has marked an epoch, sends the request that completes a file's upload, and dies before any answer. A reader deletes each file that it has read.

- In run A the request is lost, and somebody aborts that one upload. No reader has had the records.
- In run B the request arrives, and the reader reads the file and deletes it.

The dead leader wrote the same in both, as it heard nothing in either. S3 has the same objects and the same uploads in both, and answers `NoSuchUpload` in both. The reader tells Reprise
nothing. So the next leader does the same in both: writing again doubles B, going on loses A, and asking stops B, which is a plain kill. No other protocol avoids the pair. Some one request
makes the file visible, it changes only that key and its upload, and the reader's delete and the abort each erase all of that. A bucket with versioning, or a server that remembers completed
uploads, has more evidence, but neither can be assumed. Reprise goes on, and assumes that nobody aborts a single upload of its own. A sweep of all uploads takes the witness too, and is noticed.

A model that did not write this proof checked it, and ran both histories on MinIO. The next leader found the same objects and uploads in each, but for the epoch's number. The proof rests on the promise that a plain kill never needs an operator.

## An independent check

A model that had not written the code followed the guide on a directory and on MinIO, with two nodes and its own checker of each record's number and count.

| Run | Result |
|---|---|
| Three backups under load on each store, one across a kill and one across a pause; then old and empty disks, and MinIO paused for 15 s | 184,500 and 314,000 records once each, and no wait for a restore |
| The first backup restored and redirected | The new place began at the very next record, and had the rest once each. |
| A pipeline of 0.4.0 with a retention of 3 s, through kills, a fork, a step back, a new store under old node folders and a renamed store | No wait in 11 steps |
| The check of promises, scenario `restored`, unchanged | It held on both stores, through 22 faults. |

Twice an old disk was taken for a restore. `AwaitedRestoreTest` now has both.

- **A node's note of a lost fork stopped a later fork of that name.** The two are of one family, so a note now goes by the pipeline's own id.
- **A disk from between two restores asked for a third.** A restore now answers for every timeline of which it found a stamp. If it found none, such a disk still asks once. Ignoring all unknown timelines would miss a volume that is rolled back to before a restore.

**Ids came again after a restore.** Starting above the lost stamps' attempts does nothing for at-least-once output, a sink with no marks or a lost fork, whose readers are the likeliest to drop known ids. Two restores of one backup can then see exactly the same, so only chance or a clock can part them. A restore now adds a random leap of up to nine million attempts, and every fork up to half a million. Those are the odds against meeting any one lost attempt. At first only a restored pipeline's own forks leapt, and a fork's fork had the same attempt in two histories. Handing that fact down would still have missed a fork of a store that waits, and a rollback that nobody noticed.

`BackupTest` once timed out as it waited for a `Collected` entry. That hid no bug: an ended pipeline writes the entry after 60 s, which was also the test's limit, and the objects had gone long before. The present test fails if the sweep ignores the backup's hold.

Five rewritten cases are as strict as before, given the contract. The sixth, `upgrade-from-0.3.0-stops-a-moved-output`, allowed the very stop that it was written to show, so the old one is back among the known bugs.

## No note is surely the last

In run A a file comes, its epoch commits, a cleaner deletes it, and the store and the leader's disk are lost before the folder gets its note. In run B the file never came. The backup, the input and the output are the same in both.
`AwaitedRestoreTest.noNoteIsTakenForTheLast` stages A, and `restore` went on without a question.

| Option | Verdict |
|---|---|
| Write the note before the commit | It is exact. But each commit takes one more write in a row, and no epoch could commit, nor `stop` keep its work, while an output folder is away. |
| Publish nothing until the note is written | It closes only the case of a failed write, and a folder for dead letters that is away would stop a Kafka output. |
| `restore` always asks for `--inputs-whole` | Chosen, and the only one built. Notes still name what they can, and no word overrides them. |

`upgrade --redirect` is how the manual of 0.4.0 ends a restore, and it has no way to give that word. It still goes by the folder's notes, and now warns. To close that too, drop `notesSuffice` from `RestoreCheck`.
Then `.left` and `ReadByAnother.namesAll` can go, but every script that restores by a redirect, such as the check of promises, needs the new command. A fork from an earlier epoch of a store that waits would need the option too.

We then claimed that no system could get this case right and still keep refused output and pass the promise check's scenario `restored`, which redirects with no further word. A model that had not written the code disagreed, and it is right.
Holding each commit until its note is written would do both, at the cost in the table. It advised asking for `--inputs-whole` on a redirect, since that is one loud flag in a rare step.
We left the bug open for 0.5.0, because the release must pass that scenario as it stands. The fix and the scenario's new flag should land together.

## A rollback in place that leaves no trace

In run A a cluster is switched off. In run B it runs on, and then its volume is rolled back to that instant. If no output keeps marks and the nodes come back with empty disks, every read gets the same reply in both.
A is owed a restart from the store alone, so B gets one too. An input's consumer group that is ahead proves nothing, as anyone may move it. So the guarantee assumes `reprise restore`.

More was knowable than we used, though. Only leaders kept a stamp, while every node with a task hears of each commit. Those now keep one too, in the background, in a file of its own so that a former leader's names of files stay.
`aNodeThatOnlyRanTasksNoticesARollback` failed first.

## A check of the rewritten tests

A model that had not written them compared `RestoredStoreTest` and the simulation's `RestoreScenario` with their earlier forms, and tightened each in one place.
The scenario excused any suspicion after the first, even of a restored copy that had lost nothing. And one test compared its rows as soon as no task ran, which is at once, so it now does so after the nodes have stopped.
