# Receipts for logs

## The problem

[One budget](upload-budget.md) counted a log from its first byte until the store's answer. It had to be small for [a link that narrows](bugs/logs-delay-short-epochs.md), and large for [a store whose writes are slow](bugs/slow-writes-starve-heavy-logs.md), so it was wrong for both.
But only bytes that are still in the link delay a commit. Those that the store is busy with do not.

## Options

| Option | Verdict |
|---|---|
| Send freely, and reset the connections when a commit is late | It clears only a link that pushes back. The case's link accepts any amount and carries it after a reset, as a proxy does. It remains the remedy where writes take turns. |
| The socket's unacknowledged bytes | A proxy acknowledges at once, so they show nothing there. |
| `Expect: 100-continue` on the next log | It costs no request, but each of three clients would need it, and a log can't confirm its own parts. |
| Smaller objects for shorter epochs | Epochs of 50 ms would need objects of 13 kB, and the manifest names each. |
| A small read behind the bytes, and bodies that go in parts | Chosen. |

Only the last was built.

## The choice

A link that keeps the order of bytes answers a read only after it has carried what came before. So `LogWindow` counts bytes until that **receipt**, or until the log lands. It has no least size and no shortest epoch: `Pace` hands a larger log to the connection in parts.
Receipts are asked for only when the window is full, so light logs cost no reads, and heavy ones at most one for each object or part. `LogBudget` lost its three ceilings, and now only finds how many logs the store takes promptly.

Where writes take turns, a read overtakes the logs and its receipt is false. There a commit gets its own turns, and an abort does clear the link.

| One run on three busy cores | 0.7.0, as recorded before | Now |
|---|---|---|
| The pause of output with 500 ms epochs, against a limit of 1.5 s | 3.3 s | 0.95 s |
| Captures pending with 300 ms writes and 2 s epochs | 10 | 0 |

## What failed on the way

These are from `UploadScheduleTest`'s sweep of epochs, stores and links.

| Try | What happened |
|---|---|
| The window alone | It fills again before each of a commit's requests, so the delay was three windows: 5.8 s against 1.8. Logs that queue now wait for the commit. |
| They wait only until that commit ends | A late commit lengthens the next epoch, whose records then waited twice: 3.0 s against 2. Such a commit now starts a pause. |
| Only receipts count as signs of a queue | A log that fits the window asks for none: 1.1 s against 0.5. A slow landing counts too, unless a later log has overtaken it. |
| Half as much window again when commits outlast their epoch | It helped far stores, but the delay was 3.7 s against 1.8. |
| A budget that shrinks while the window is full | It hovered below what 20 MB/s needs, and logs were 10 s behind after 40. |

The sweep also showed two older faults. Logs that shared a narrow link in turns were taken for hanging, and so escaped an abort. And if each of a commit's three writes came to take 0.8 s, every pause ended before its commit, so logs crawled for good.

## The cost

The promise now comes first wherever [both can't be had](limits-of-the-design.md#heavy-logs-for-a-distant-store). These fall behind in the simulation, where 0.7.0 kept up by breaking the promise.

| Epoch | Every request, reads too, takes | Logs | What lands |
|---|---|---|---|
| 50 ms | 20 to 50 ms | 20 MB/s | Under 1 MB/s |
| 500 ms | 20 to 50 ms | 20 MB/s | 17 MB/s |
| 1 s | 50 to 150 ms | 20 MB/s | 17 MB/s |
| 2 s | 0.8 to 1.1 s | 750 kB/s | 380 to 500 kB/s, if a commit is two writes |

A tester, a model, also showed that an idle neighbour with 100 ms epochs starves the logs of a pipeline with long ones, on a store that answers after 30 ms. That is [mended](bugs/idle-short-epochs-starve-neighbours-logs.md).

The table's tests are now expected to fail, beside others with quicker reads or lighter logs. The uploads also grew by about 350 lines, since a body that can wait needs a way through each client.

## A second try at those costs

None of these was kept, and the tests are still expected to fail. The figures are the seconds by which the logs are behind, in the simulation. The tests allow 1 s in the first three columns, and 4 s in the last.

| Try | 50 ms | 500 ms | 1 s | 2 s | Why it lost |
|---|---|---|---|---|---|
| As it is | 58 | 10 | 7.4 | 13 to 23 | |
| [Every part is cut to fill the window](paths/fill-the-window.patch) | 58 | Under 1 | 12 | 12 to 20 | Of 600 random narrowings, two then delayed a record by over two epochs, and the worst by 2.8 against 1.7. It needs four times the reads. |
| Only a log's first part is | 58 | 1.7 | 12 | 12 to 20 | One row of the promise's sweep failed. |
| Every part is, and a receipt counts for all earlier parts | 58 | Under 1 | 2.9 | 12 to 20 | So did one here. |
| Every part is, and the window grows by what the narrowest link carries in a round trip | 58 | Under 1 | 12 | 5 to 10 | It mends no more rows, and has the faults of the first try. |

The first column can't be mended: its reads take most of an epoch, far beyond [the sixth that any sender needs](limits-of-the-design.md#heavy-logs-for-a-distant-store). That argument does not rule out the others.
