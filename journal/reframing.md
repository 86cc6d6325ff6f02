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
decoder to drop was not built, since it would change what production's tasks are given. A log of release 0.4.0 has no such bit, and is read as having had no mark.
