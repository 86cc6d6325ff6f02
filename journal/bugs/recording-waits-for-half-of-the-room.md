# Recording waits for half of a node's room

**Fixed.** The test is `LateCaptureTest.recordingStartsAgainOnceTenEpochsFitInALargeRoom`.

**Found** by a model that checked the limits of 0.7.0.

**How it showed.** After a node had run out of room for logs, nothing was recorded until half of the room was free. With a large `--log-disk` and a store that is only a little too slow, that is one gap of hours.

**Cause.** The wait is there so that captures come in runs, but it went by the size of the room and not by that of an epoch.

**Fix.** The leader notes the most that one epoch has added to the fullest node's room, and records again once ten such epochs fit. If a log was lost, the epoch's size is unknown, and half of the room must still be free.

**Cost.** In a large room, runs of captures are shorter, as the gaps are.

**Its earlier test** made the room larger while logs were stuck, which no node can do. The new one has a store that takes half of the logs.
