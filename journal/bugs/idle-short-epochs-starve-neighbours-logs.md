# An idle pipeline with short epochs starves its neighbours' logs

**Fixed,** at a cost that is a known issue. The test is `IdleNeighbourTest`, and the case is `faults/links/idle-neighbour-starves-logs.sh`. No release had the bug.

**Found by** a tester of fixes, a model. [The window for logs](../receipts-for-logs.md) caused it.

**How it showed.** A node logged 4.5 MB/s in epochs of 5 s, to a store that answered after 30 ms. Beside an idle pipeline with epochs of 100 ms, its captures stayed pending.

**Cause.** The window was what the narrowest link carries in the node's shortest epoch, 26 kB, though that pipeline had no record to delay.

**Fix.** Tasks already tell their leader when an epoch has something to commit, and now tell the uploads too. A pipeline that has gone an epoch without that is idle. It pauses no logs, and limits the window only to what the link was seen to carry in an epoch and a third. Its first record brings back the small window, before its barrier.
A node whose pipelines all have the same epoch behaves as before.

**What failed.**

| Try | What happened |
|---|---|
| Idle means that no barrier came | It passed the simulation and failed the real case, since with `--epoch` an idle pipeline commits empty epochs. The simulation now has both kinds. |
| Logs go whole into the measured window | It never grew past one object, so a log's first part is now cut to fill it. |
| The rate is the bytes in the link over the last part's time | Some of those had long crossed, so it read up to half too high. In up to 8 of 250 random narrow links a record was delayed by two epochs. Timing from the oldest part gives a rate that is never too high, and none of 1,000 was. |
| The round trip is taken from writes too | Slow writes passed for distance. Only receipts count. |

**Cost.** A record that comes just after the link has narrowed [waits for the logs that it holds](../limits-of-the-design.md#an-idle-neighbour). A neighbour that is busy still limits all the node's logs.
If the store has slowed since the neighbour's quickest commit, so that a read takes about an epoch and a third of it, the window takes tens of seconds to grow.
