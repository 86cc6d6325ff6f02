# A damaged, hidden or oddly named archive hid a log's unread lines

**Found by** reading `LogArchives`, by a model.

**How it showed.** Under `repeats=rotated`, a log got a line and was compressed before any task saw that. The line was lost with no word if the archive was damaged, lay in a hidden folder, or was not named like the log.

**Cause.** The check began at the archive, and went by its name. Whatever it could not name or expand counted as having nothing unread. It also trusted an unchanged time of writing, which a line written in the same tick of the clock leaves too.

**Fix.** `VanishedLogs` begins at the log. When a log's id leaves the folder, it lists the whole folder again, and judges each file that was written since by its content. Compression is known by a file's first bytes.

| The file | Verdict |
|---|---|
| Has the log's last known time, and just its bytes, or can't be expanded | It is the log's archive, and nothing is unread. |
| Starts with all that was read, and has more | It has unread lines, so the input stops. |
| Is sound text that starts otherwise | It is another's. |
| Is damaged, binary, or compressed while the log was empty, and is new enough to hold an unseen line | Unknown. The input stops, unless the log's own archive was found. |

The ledger notes each log that was settled, so it is judged once. `LogArchives` still goes by names for logs that no task saw, but now also in hidden folders and at any depth, and it stops at a damaged file unless that is being made from one that is still there.

**Set aside.** Stopping at every log that goes without an archive would stop `rotate N`. Stopping at every new file would stop at logrotate's own state, and at other programs' logs. Reading on in the archive is still not built.

**Cost.** Each barrier's listing keeps the names in hidden folders, which it already walked. A log that goes costs one more listing. If it leaves no archive, other programs' new archives are expanded, and one that is damaged or is xz stops the input.

**What is left** is [a limit](../limits-of-the-design.md#a-log-that-leaves-no-evidence).

**Tests.** 19 new cases of `RotatedLogTest` failed before the fix, as did all 12 seeds of `FeedModelTest.logsThatAreArchivedUnderAnyName`. Six more cases hold that read archives and other programs' files stop nothing.
The model found that one log's damaged archive was blamed on another that went with it, and a node fed by logrotate found the same with xz and two tasks. So a file that has another log's last known time is not suspected.
