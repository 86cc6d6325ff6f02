# Corrections for an output with a key

## The problem

Corrections compared an output as a multiset of lines. A table that upserts has only each key's last line, and a model that tried the product as a user found both ways in which that goes wrong. Two changes of one key cancelled
out, and an added line for an old event took its key back. Upserting the corrections took a table from 148 wrong rows to 732.

## What to write

| Option | For | Against |
|---|---|---|
| Withdraw and add all of a key's lines from its first difference | The sequence is right with no more fields. | One change early in a busy key rewrites all that follows. |
| Only last values | The smallest file | A key may be there only for partitioning, and its readers need every line. |
| **Each event's change, and then each key's last value** | It serves both kinds of reader. A line that is stated again is also withdrawn, so counts stay right. | About twice the lines, if most keys have one change |

Only the last was built. A key may be left with no line in the range. A tombstone would be a guess, since an earlier epoch may have written it, so staged output is read backwards until the key is found or epoch 1 is reached. If
the captures end sooner, the corrections say that the value is unknown.

The manual used to say to resume first and to apply the corrections afterwards. That order takes back any key that the pipeline writes in between.

## Where to keep the keys

A second pass over production's output, for the changed keys alone, would cost unchanged code nothing. But a fix may only swap an update and a tombstone that take two routes, and then no route has a change. So every line with a
key is spooled, and folded in order into the engine's own state, which spills to disk.

These are single runs of `try` on 3 cores of a busy machine, with a heap of 512 MB, over 3 million lines with 1.2 million keys. The table had 24,129 wrong rows.

| Version | Verdict alone | With corrections | Wrong rows after upserting them |
|---|---|---|---|
| 0.4.0 | 5.3 s | 5.6 s | 29,946 |
| The last line as a part of its key, and keys read one by one | 8.9 s | 42 s | Not counted |
| **The last line in the key's row, and 2,048 keys read at once** | 8.9 s | 13 s | 0 |

The two changes in the last row were not timed apart. The fold runs on one thread, and is the next limit.
