# Capping the bytes of logs in flight

A cap [was built after 0.5.0](bugs/accepted-logs-delay-records.md). This is how things stood before.

## The problem

When the link to the store narrows, uploads of logs are aborted, but [what the network has accepted](bugs/capture-delays-records.md) still shares the link with checkpoints. A node could start 8 to 32 objects at once, of any size, on a link that it had not tried since the last epoch.

## An argument that no sender can bound the delay

**We were wrong to take this for a limit of the design.** It binds only a sender that must record everything, or a link that may stop carrying state and output. The promise allows gaps, so what remains is [an open bug](bugs/logs-for-a-distant-store-delay-records.md).

Assume that logs and checkpoints share a link, that the link can't be told to drop or hold back bytes that it has accepted, and that its rate may fall without notice.

A system that records must at some time hand the link B bytes of logs, with B above 0. Let the rate fall to r just then, and let the link serve bytes in order. The sender saw the same past as on a link that stays wide, so it can't have acted otherwise.
The next checkpoint is sent within one epoch E, and waits at least B/r − E longer than it would with no logs. That passes any bound once r is small enough.

The proof has a limit. If r must still carry state and output, it has a floor, and a small enough B does bound the delay. In the open case r is 200 kB/s and the bound is 4 s, so three nodes could each have about 270 kB in flight.
So that one script could be passed.

## Options

These figures are computed, not measured.

| Option | In flight on a node after a pause | Cost |
|---|---|---|
| As before | 8 to 32 objects, usually of up to 8 MiB | |
| One object of 256 KiB at a time | 256 KiB | 32 times the requests, and 5 MB/s of logs at 50 ms a request, where a busy node makes far more |
| A small socket buffer | No less, since a proxy's buffers accept the rest | |
| Slow start | Under 1 MiB, plus one object | A burst of 8 large objects takes 4 rounds of requests, where it took 1 |

We built slow start, and [took it out again](#slow-start-lost). After an abort, or a second in which no log was sent, another upload starts only while under 1 MiB is in flight. Each byte that lands allows one more. Urgent logs of a bounded input are exempt, as they are from every other wait.
`UploadQueueTest.logsInFlightGrowOnlyAsTheyLand` covers it.

## What remains

[The case](bugs/accepted-logs-delay-records.md) has one object of about 3 MB on each node, so the cap does not touch it, and it stays open. A stream of logs that never pauses is limited only by the number of uploads, as before.

## An independent check of the proof

A model that did not write the proof checked it. The proof is sound, but it does not cover the case, so the case stays and the guarantee is unchanged.

The guarantee assumes that the link still carries state and output. If those are S bytes an epoch, r is at least S/E, so logs in flight of at most S bytes delay a checkpoint by at most one epoch. That holds for every link that the guarantee admits.
A cap of S would cost parcel-eta little, since its logs are smaller than its state and output. It would starve the capture of a pipeline that reads much and writes almost nothing, even on a healthy store, and only there does the proof bite.
The case's link has room for about 270 kB on each node. A cap of S with a floor of 256 KiB, and objects cut to fit it, should pass it at about 18 requests a second. That is computed, and was not built.

`faults/run pressure` was tried on three cores, which are too few for it. `throttled` passed, with commits at most 1,974 ms late. `no_room` missed its limit of 4 s in both runs, with 7,282 and 7,184 ms.
In the second, records were already 7.7 s old before the throttle began, and that fell to about 3 s under it, so the cap does not look like the cause. `outage` did not catch up in time on shared cores, and took 112 s on quiet ones, where it was stopped before its checks. The other six were not reached.

## Slow start lost

On six cores, `faults/run pressure no_room` took 5 epochs to record in full again after the throttle, against a limit of 2. Without slow start it took none. But 0.4.0 also took 5, and each is one run, so that does not convict the cap.
Since the cap did not mend its case, and no run showed it to gain anything, it left the product, and is kept as [a patch](paths/logs-slow-start.patch).
