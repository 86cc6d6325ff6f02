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

## An independent check

A model that wrote none of this ran it through the `reprise` command, together with [reframing](reframing.md) and [fresh classes](fresh-classes.md). It judged by a plain table, and by fresh runs of the fix.

| Run | Result |
|---|---|
| 27,000 records from Kafka to two compacted topics, with tombstones. One topic's keys came from two operators and all their tasks. Release 0.4.0 began the range, which crossed kills, a pause, a rescale and an upgrade. | Of 2,427 right rows, one topic lacked 1,137. The other had 3,707 wrong keys of 6,984. None was wrong after 32,366 corrections, or after `resume`. |
| 40 hostile files, plain and compressed, with all 30 changes among six text formats | Every output was the real run's. In 3 changes, 8 dead letters lacked a byte order mark. |
| Followed files that were moved away, put back, reused and renamed, across a kill and a rescale, with 4 changes of format. It was run again from 0.4.0. | All 8 outputs were the real run's. |
| Audits of those followed and Kafka runs, and of three nodes in different zones | All identical |

It found four bugs, which are fixed.

- **A renamed output lost a live key.** Keys went by the output's name, so the search for an earlier value missed the old name's lines, and wrote a tombstone. Keys now go by each name's newest URL. Going by each epoch's own URL would give a moved output two last values under one name. Joining all names that ever shared a place would join a moved output with another that took over its old topic.
- **A trial had one set of classes for all nodes.** With a zone in a constant, unchanged code changed 123 of 200 lines. Nodes with different defaults now get classes of their own. A copy for every node would also cover a zone that a client sets, but each copy has its own static data and is compiled anew. That cost was not measured, and the case was [closed later](fresh-classes.md#trials).
- **A returning file got another's header,** if both had had its name and had ended at the same byte and line. Each file that left is now kept by where it ended, and a tie between different headers is refused. A tie with a file that left before the range was later reproduced too. A return is now refused if the ledger at the range's start has a departure under that name, or if a file that the range never read left at that place.
- **A lone carriage return in a row's last quoted cell failed the source for good,** in production. FastCSV passes over the next line feed, so rows are now fed with CRLF. Over all 97,655 rows of up to 7 characters from an alphabet of 5, only those that had crashed changed.

## A place that changes hands

Going by each name's newest URL was wrong once an output moved to a place that another had used. In a test with three keys, two live ones got tombstones, and the third got a value from the other place.
The search for earlier values now goes by where each epoch was published. A moved output's lines follow it only to a place that had not been used.

Inside a range, one name would need last values for two places, and a correction can't say which it is for. Adding the place to each correction was not built, since a script that ignored it would do the same harm. Such a range is
refused if keys of that place differ. A first version refused for every output that had moved, and so failed the test of a renamed output whose old place had no lines. Only outputs with keyed lines count now.
