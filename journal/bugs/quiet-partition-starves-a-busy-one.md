# A source stalled in silence

Models found these in two independent checks of the clients.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `quiet-partition-starves-a-busy-one`, `many-quiet-files-starve-a-growing-one` | A sweep started again after 10 ms, so caught-up partitions that took that long kept those behind them from any turn. | It lasts at least twice as long as they took. | `PollScheduleTest` |
| `low-rate-never-reads` | At most a second of a rate was saved up, which may be less than a record. | It saves up at least one. | `RateLimitTest` |
| `cleaning-a-followed-folder-stalls-it`, `quiet-objects-stall-a-followed-prefix` | Each deleted file listed the folder, and no barrier passed until every idle partition had been read. | The ledger judges all files from one listing, and a barrier comes before the next idle partition. | Only the scripts |
| `passed-over-messages-hold-windows` | Any bytes counted as activity, though they raised no watermark. | A read that catches up and gives no record with a time leaves the idle time running. | `IdlenessTest` |

**What is left.** Unchanged S3 objects are still fetched whenever the last listing is more than 3 s old.
