# The new accounts of followed files forgot archives, and cost too much

**Found** by an independent check of the fixes to [followed files](followed-file-loses-or-doubles-lines.md), a model, before any release had them. It ran release 0.7.0's tests against the new code, and then real nodes.

| How it showed | Cause | Fix |
|---|---|---|
| An archive that 0.7.0 named as unread was no longer named after a roll, nor after a restart at level 7. | Below level 8 each attempt begins its accounts again, and passed over all that was older than the last committed line. | The rows in which 0.7.0 keeps its notices are read, and written below level 8. |
| At level 7, an input that began on an empty folder lost its first log in silence, if that was compressed during a stop. | Nothing noted that the input had begun. | The row that 0.7.0 kept for this is written again. |
| At level 7, a batch that started like the last lost its first rows with no word. | The notice went, though the rule stayed for that level. | The notice is back wherever growth is only presumed. |
| A file that was moved by a slow copy, and answered to be a repeat, gave its last lines again. | The question kept the length of the last listing that had both files. | It is widened to what the last commit has of the original, if the copy starts with that. |
| Compressing 1,500 read files held the input for 30 s. | Each pair of an archive and a log searched a list of logs. | A set, asked last. |
| `cat a b \| gzip >_done/monday.gz` stopped a feed that had declared no logs. | Any compressed name counted as the archive of any file. | Such a feed stops only at a name that is made from the file's. Another is named. |
| Logs of one length and time were taken for one another's archives. | A gzip file's length and time excused it, whatever its name. | That shortcut needs the log's name. Any other file is expanded. |

**Test.** `RotatedLogTest` and `CopiedFileTest` have a case that failed before for each row but the stall. That was only timed by hand, since a limit that told the two apart would fail on a busy machine. The suite had moved to level 8 as a whole, which is how the first three were missed.

**Cost.** An archive that is not named after its log is expanded once. The search for archives is still quadratic in the files that go at once.
