# A window's hot keys

## The problem

One task has all of a key's records. With `--zipf 3`, one lane of parcel-eta has 69% of the scans. Adding up all keys before the shuffle had lost 112 ns a scan in a prototype, since most
keys come too seldom to be merged.

## Options

| Option | Verdict |
|---|---|
| A sender finds its hot keys by counting, and holds their totals | Not built. What a line sends would depend on the lines before it, so a bundle could no longer hold one key's lines alone. |
| The same, with the hot keys chosen at a barrier and noted in the log's header | Not built. It is sound, but every window's edge would need a second kind of record, in logs, chains and kept tests. |
| Send one key's records to several tasks | Not built. Its state would be in no key group, and could not be rescaled. |
| **The pipeline names the keys, and gets two ordinary windows** | Built (`3c6120c0`). Logs, replay and `trace` needed no change. |

The first window's key is the hot key and the lowest number that hashes to the sender's own task, so its records cross no network. Its windows are the second's panes.

Late records are the delicate part. The first window passes them on as they are, and the second decides. An upgrade that adds the first window starts it with no watermark, behind the second, so until it
has one it passes everything on. An upgrade that adds `spreading` together with an input that is behind could still make a pane's total late. It would be counted as one late record, and `lateTo` would not get it.
So an upgrade may not add `spreading` and another input at once.

## The first measurement found something else

`bench/hot-keys` on 160M scans, on one node of a quiet 32-core machine, in seconds, three times:

| Cores | Not spread | Three keys spread | All keys spread |
|---|---|---|---|
| 8 | 11.7, 13.2, 13.8 | 19.1, 18.2, 18.6 | 18.8, 18.2, 18.3 |
| 28 | 14.6, 16.1, 16.9 | 19.2, 20.9, 22.1 | Cut short |

On 8 cores spreading lost, since its steps have no kernel, and its records are logged with their longer keys. But 28 cores were slower than 8 either way, with about five busy. By arithmetic the hot key was
not the cause. A source task may lead the others by 4.6 MB there, which it reads in about 10 ms, while their watermarks may linger for 56 ms, or twice that with the second edge. So all waited for news.
Since `029fc95a` the lead is at least four such lingers.

## After that

The same on 28 cores at `3d5efdda`, which has other gains too. Each series ran in this order on one node:

| Not spread, cold | Not spread | Three keys, cold | Three keys | All keys |
|---|---|---|---|---|
| 14.2, 14.6, 13.3 | 13.1, 12.4, 12.3 | 9.7, 8.6, 11.3 | 9.9, 8.9, 8.7 | 8.5, 8.0, 8.4 |

Spreading now wins by 1.4 times, so the hot key's task was the next limit. Spreading every key is a little better still, because this input has so few cold records. We did not time that on even keys, where it
multiplies the state by the parallelism. On average over a series only about ten cores were busy, so something else limits the spread runs, and we have not found what. Kernels for the spread steps
are not built. parcel-eta as a whole would gain nothing, since its `estimate` has the same skew, and depends on the order of its records.

## One task keeps its records in line

At a parallelism of 1, records of one ordered partition must give the same results at any speed. A spread window broke that, since its two ways are a merge: of 200 overdue results, 25 were late in a
fast run and 77 in a slow one, against 100 and 100 without spreading. With more tasks the input of any window is a merge already.

| Option | Verdict |
|---|---|
| The window merges its two channels in the order of their stamps | Not built. A late record would wait for the other channel while their common sender waits for credit. |
| Plan no adder for one task | Not built. A rescale keeps the graph, so the window would never be spread. |
| No key is hot, and the window ignores the adder | Not built. After a rescale to one task the adder still holds totals, which the window must wait for. |
| **Every record goes through the adder, which passes it on, and the window ignores the direct channel** | Built. The graph is then a line, so the stamps work as they do anywhere, and old totals arrive in their place. |

The price is one more hop for each record, where spreading could gain nothing anyway. `SpreadInLineTest` holds a spread window to a plain one on seeded input, in large and in small batches.
