# A followed file lost or doubled lines at a rotation, a replacement or a copy

**Found by** the independent check `wild`, a model, in release 0.7.0. The known issues had admitted the last three rows.

| How it showed | Cause | Fix |
|---|---|---|
| By default, lines that were compressed during a stop were lost. | Archives were sought only under `repeats=rotated`. | They are sought unless the files are batches. |
| A batch that was renamed over the last, and started with its rows, lost those. | Another, longer file was taken for growth. | It asks, unless the input has `replaced=grown`. |
| A `.bak` copy doubled a file. | Only objects were compared with one another. | Files are too. |
| A hard link doubled a bounded file. | Only a followed folder's plan left second names out. | Every plan does. |
| Under `repeats=rotated`, an unseen log was lost if it equalled one that was read. | One log excused any number of archives. | It excuses one. |
| A log that rsync mirrored, or `sed -i` edited, was read again whole. | Any other id was new. | It asks unless the last log is found. |
| A linked log lost its late lines. | Its rotations happen in a folder that is not listed. | `submit` refuses it, and in a running pipeline the next log asks. |
| Following a stop's advice doubled lines. | Only the first archive's count of bytes was given. | Each has its own. |
| An unseen log was passed over if it was dated early, named like an older file, or renamed between two listings. | Dates and kinds of names excused files. | Each new file needs an id or bytes that account for it. |
| Another program's binary file stopped the input. | Any such file might be a spoilt archive. | It is named only if a log went with no compressed archive, and stops nothing. |
| A log that was truncated under `rotated`, or rotated without it, stopped the pipeline. | Either looks like an edit. | The first is read anew if its copy is found. Otherwise that file alone asks. |

An input with the `repeats=new` of 0.6.0 now has its archives checked, and `status` asks for a new declaration once a file grows in place. [The design](../accounting-for-files.md) has the options that were tried.

**Tests.** `RawOperationsTest` and `CopiedFileTest` failed before the fix. `RotatedLogTest` and `ReplacedFileTest` have the single histories.

**Cost.** Mirrors, equal files and shared log directories need an option. A task reads the first 8 KiB of each listed file once, and takes a file's attributes at each read. The ledger has a row more for each file.
