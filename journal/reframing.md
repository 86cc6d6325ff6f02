# Reading recorded files with another format

## The problem

A log has the lines that production's framing cut. `Recutting` patched those for a fix that reads CSV otherwise, and four cases showed it wrong. It kept headers under numbers that each task gives out for itself, ignored a new
separator, left a rejected row rejected, and was not used by replays.

## Options

| Option | Outcome |
|---|---|
| Log raw bytes, and frame inside the task | Not built. Every tool counts a source's events by its lines. |
| Work out lost carriage returns from the readers' offsets | Not built. A spreadsheet ends rows with CRLF and lines in a cell with LF, and a count can't tell which is which. |
| Repeat each file's first line in every log | Not built. In a file with no header that is someone's record, which would then outlive `purge` and enter every bundle. |
| **Undo the framing, and cut again** | Chosen. The log needs one more bit a line, for a carriage return that the framing dropped. |

`FileText` gives the bytes back, and the node's own `Framing` cuts them. `ReframingTest` holds that to direct reading for 20,000 random files, over all pairs of six text formats. With the bits left out, as in older logs, a
result as text or CSV is either the same or refused.

A row that spans production's reads is held back, and comes as events that production lacked. A repair may not end while one is held, since the pipeline would go on from the middle of it.

## The byte order mark

The reader of text drops a file's mark before the log has it, so a fix to JSON or CSV got a dead letter without one. The log's bits for carriage returns now begin with one for the mark. Leaving the mark in the line for the
decoder to drop was not built, since it would change what production's tasks are given. A log of release 0.4.0 has no such bit.

## Logs that lack the bits

Such a log was at first read as having had no mark, so `repair` published a wrong dead letter. A fix to JSON lost each dead letter's carriage return in the same way.

| Option | Outcome |
|---|---|
| Refuse every such fix on an old log | Not built. Most fixes make no dead letter, and decoders pass over those bytes. |
| Count the dropped bytes from the offsets | Dropped on paper. Three bytes are a mark or three carriage returns, and a last line with no line feed hides one more. |
| Test a few spellings against the file's checksum | Chosen. |

The snapshots of 0.4.0 already have the length and CRC32C of all that was read of each file. `DroppedBytes` tries an epoch's lines with and without a mark, with LF and with CRLF, and with and without the last line's end.
If none fits, the lines are used as they are, and the run is refused only when one that may lack a byte becomes a dead letter.

A bundle's replay at first showed such a dead letter without those bytes, for two reasons. A bundle has no snapshots, so `fetch` now fills the bits in. And cutting some lines out of a read dropped its bits, even in a new log.
A replay that still lacks them refuses the dead letter, as a trial does. The test also showed that a line which was cut otherwise was compared as if it were a timer, which gave "cannot verify".
