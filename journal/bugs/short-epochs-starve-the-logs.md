# Short epochs starve the logs on a healthy store

**Fixed** by counting shorter epochs as 2 s, at the cost in the table below. The test is `UploadScheduleTest.logsKeepUpWithAStoreWhoseAnswersVaryAndWhoseConnectionsAreSlow`.

That fix broke the fourth promise, and [receipts](../receipts-for-logs.md) have replaced it.

**Symptom.** One node logged 193 MB in 16 s and wrote little else, to a store that took 20 to 50 ms a request. With a freshness of 500 ms, or epochs of 50 or 250 ms, about 50 MB landed. Release 0.6.0 landed all. With a freshness of 1 s, both did.
A node goes by its shortest epoch, so one such pipeline holds back its neighbours' logs too.

**Cause.** [The budget](../upload-budget.md) grew only while logs landed within a 12th of an epoch, and hardly any write to such a store does.

**The trade.** Keeping up takes at least one request's worth of logs in flight. If the link then narrows to a 20th of their rate, those take 20 requests' time to drain, which is more than two such epochs.
If shorter epochs count as 2 s, logs keep up, and the simulation gives these longest delays with epochs of 50 to 500 ms.

| Logs, and the narrowed link | By the epoch's own length | Counting 2 s |
|---|---|---|
| 1 MB/s, 200 kB/s | 1.4 s | 1.4 s |
| 4.5 MB/s, 200 kB/s | 1.4 s | 2.3 s |
| 20 MB/s, 1 MB/s | 0.8 s | 2.4 s |
| 20 MB/s, 10 MB/s | 0.05 s | 0.5 s |

The first row shows that the least budget, of 128 KiB, already delays records by more than two such epochs on the narrowest links.
