# Logs that the network had accepted delayed records

**Found by** the independent check of the promises, a model, as what remained of [an earlier bug](capture-delays-records.md).

**How it showed.** Three nodes with 2 s epochs shared a link that narrowed to 200 kB/s. Records waited over 4 s longer with capture than without.

The case had begun to miss. It narrowed the link at a fixed time, but each node sent its one object of an epoch within milliseconds of the barrier, so usually none was in flight. We had the proxy narrow the link as a log began, and the bug showed at once.
A second proxy accepts 8 MB on a connection, and serves what it has read in order.

| Longest wait of a record, against 3.0 s with no capture; one run each | Connections share evenly | In order |
|---|---|---|
| Before | 9.8 s | 59.9 s |
| A cap with a floor of 256 KiB | 10.6 s | 9.1 s |
| A floor of 128 KiB, and no second try until the first can have drained | 4.9 s | 36.7 s |
| Also a rest after a slow log, and a mended checkup | | 7.2 s |
| Also the median time of a request, in place of the mean | 4.6 s | 5.0 s |

**Cause.** Nothing limited the bytes of logs in flight, and an abort can't take them back.

**Fix.** `LogAllowance` limits them to one epoch's state and output, with a floor of 64 KiB for each second of the epoch, and `Recording` cuts blocks and objects to fit. No format changes.

That limit alone would lose captures on a healthy store: 128 KiB at 50 ms a request is 2.6 MB/s. So it rises to twice what is logged during one request, if that much has just landed. Any system that records everything must have half of that in flight.
Objects also hold at least 20 ms of logs. Without that, a job with 443 MiB of logs made 1,800 objects in place of 12, and took 3.1 s in place of 1.7.
A pipeline that logs far more than it writes can therefore still be delayed if the link falls to under a request's logs an epoch. That is [an open bug](logs-for-a-distant-store-delay-records.md).

**What failed on the way.**

- The cap that had been computed did nothing by itself. Each node aborted its 256 KiB, all of which the proxy had accepted, and sent it again a second later.
- Small logs land before they are aborted, so one from each node went ahead of every checkpoint.
- A checkup subtracts the time of a deletion from that of a small write. A deletion that meets a queue makes that negative, and the whole megabyte is written. We take that to explain the 36.7 s, but did not confirm it.
- The first slow upload raised the mean time of a request, so the limit tripled just as the link narrowed.
- Once tasks had stopped, logs that waited went one at a time, which a stopping node has no time for. That was found by reading, and the limit now counts them too. With that, the two proxies gave 4.1 and 5.4 s, and the first gave 5.5 s with 40 ms added to each request.

**Tests.** `UploadQueueTest.logsInFlightAreWhatALinkThatCarriesStateAndOutputDrainsInAnEpoch`, `LogAllowanceTest`, and new cases in `RecordingTest`, `CongestionTest` and `StoreProbeTest`. They were written with the fix, whose methods most of them need. Only `aLongHoldEndsOnceACheckpointShowsThatTheLinkHasRoomAgain` was seen to fail first.

**Cost.** In the case, a node makes 19 requests for an epoch's logs where it made one, and the manifest lists each object.

A job of 200,000 records of 3 kB, with 443 MiB of logs and 2 s epochs, shows the worst of it, since it ends as the limit is still growing. These are its second and third runs on one node, on three cores that tests were also using.

| Store | Before | After |
|---|---|---|
| Directory | 2.0 and 1.5 s; 14 and 17 objects | 2.6 and 2.6 s; 227 and 201 objects |
| MinIO | 2.6 and 2.6 s, with no tests beside it; 20 and 27 objects | 4.1 and 3.7 s; 344 and 317 objects |

No run had a gap. `faults/run pressure throttled --rate 20000` passed on three cores, with commits at most 3.3 s late, and so did `no_room`, with 3.0 s. A long run and a real S3 were not tried.

## A bug of the fix

A tester of this fix, a model, found that captures fell steadily behind with 2 s epochs if each request took 800 ms. What had landed faded within a second, so the limit never reached two objects. It now fades over two requests. Two new cases of `LogAllowanceTest` failed first. They allow two requests' worth of unsent logs, and the older cases keep their bound.
Above a second, `Congestion` also [took each small object for a sign of a narrow link](slow-requests-starve-the-logs.md).
