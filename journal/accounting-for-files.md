# Only its id or its bytes account for a followed file

## The problem

Two histories often leave the same evidence: a log that rsync has mirrored and a batch that starts like the last, or an archive of a log that was read and one of an equal log that nobody saw. Release 0.7.0 chose between them by a date or by the look of a name. Twelve scripts of two independent checks, and five known bugs, each lost or doubled lines where it chose wrongly. `RawOperationsTest` draws raw operations on files with no regard for the declaration, and 34 of its 150 seeds failed on that release.

## What was built

- A file that starts with an earlier one of its name asks, and so does one that equals a listed file. In a directory it is enough that either starts with the other.
- A file that has taken a log's name asks if neither the log's id nor its bytes are found.
- Each file that is not input gets a verdict in the ledger, by its id. It is older than the input, or a log, or the one archive of a log that has gone. `StrayFiles`, `VanishedLogs`, `DepartedLogs`, `LastCommit` and the search for younger files went.
- A name or a date still chooses which task speaks, and between a stop and a notice. A date excuses a file in three places: an archive that has kept its log's time and has its length or can't be expanded, a file with the length and time of an accounted one that has gone, and the first listing of an input that ran before verdicts were kept.
- `replaced=`, `copies=` and `others=` are answers that stand, since mirrors and shared log directories would otherwise ask for ever.

The main code did not shrink. The deleted classes only searched for archives, while the new questions need an index of listed files, verdicts that survive compression, and a check of each object's version.

## Options that were tried, or weighed

| Option | What became of it |
|---|---|
| Take the older of two equal objects for the original | Amazon dates an upload in parts by its start, so the newcomer can be older. Now a file is spared only if the other is sure to ask: both were planned, or one task meets both in one listing. Otherwise both ask, and `answer` refuses to call both repeats. |
| Judge a new file once, when it is first listed | `cp` creates its file empty, so every slow copy passed. A file now waits until it has a record. |
| Let that file wait for the next listing | Four tests of idleness failed, since its first line no longer woke it. Its reader now has it judged as soon as it has bytes. |
| Take any file with just the bytes that were read for the log's archive, and the next file of that name for new | Three of the new test's seeds doubled lines: a plain backup passed for the archive of a log that had only been replaced by a longer copy. Only a compressed archive now makes such a successor new. |
| Note a log as found only if it gave records | A log that was rotated empty and written to afterwards made its successor ask, in 5 of 150 seeds of plain rotation. |
| Let every task judge every archive | Not built. Each would expand every archive. One task speaks of a file, and learns the others' logs from the last commit. |
| Make every unaccounted file a question that holds the watermark | Not built. A running pipeline in `/var/log` would halt at another program's next file. Those that are named after an input stop it, and `status` names the rest. |
| Refuse `repeats=rotated` on S3 | Not built. A running pipeline has to ask there anyway, so the refusal would only have taken away a mode that is now safe. |
| Send `If-Match` with each read of an object | Not built, since three paths of the S3 client would need it. A `HEAD` after each fetch shows the same, at one more request. |
| List a bucket until two listings agree | A busy bucket never does. A bounded folder is listed until no file has left between two, and a followed object has left only once two listings lack it. |

## What is left

An overwrite in place with the old bytes and more is still an append by default, since nothing differs. On S3 a new object asks only if it equals a listed one, as comparing starts would read every object. A copy of a file that is no longer input is new. By default, a log that came and went unseen is missed if it got a plain name unlike any input's.
