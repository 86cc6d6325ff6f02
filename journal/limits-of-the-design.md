# Which limits break a promise

The known issues listed five limits of the design with neither a checked proof nor a case. A model compared each with the promises, by reading the code and its tests. Two are bugs.

| Limit | Verdict |
|---|---|
| Logs delay records when the link narrows | [An open bug](bugs/logs-for-a-distant-store-delay-records.md) |
| Bounded input shares a slow store | An open bug |
| Recording is slow to start again | Breaks no promise, but has missed a test's limit |
| Captures are lost with a node | Breaks no promise |
| Saturated cores | Breaks no promise |

## Bounded input shares a slow store

No record may be delayed past two epochs to protect capture, and that promise makes no exception for bounded input. Once half of a node's room is taken, a bounded input's logs wait for nothing and are never aborted.
That switch is the whole node's, so it could also delay pipelines with live input.

We tried aborting such logs for a late commit, as others are. A tester, a model, then saw a lone bounded job on a steady store of 30 MB/s lose 9 of 16 captures, and 2 of 15, where it had lost none. So we took that out.

It is an open bug, and `UploadQueueTest.urgentCapturesShouldKeepToWhatANarrowLinkDrainsInTwoEpochs` is expected to fail.
Removing the privilege would mend it. That was not tried: a bounded job runs as fast as its store lets it, and a node beside a directory store has only its memory for logs, so [we expect](late-captures.md#bounded-input) gaps in plain local runs.

## Recording is slow to start again

Capture may be skipped under storage pressure, if that is marked as a gap, and a slow store costs no capture while nodes have room. No promise says how soon recording starts again.

`Shedding` skips an epoch for two reasons, and each gap names its own. One is a write that was refused for lack of space within the last second. The other is a node that ran out of room or lost a log, and still has half of its room taken by logs that the store has not accepted.
So these later gaps last until the backlog of the pressure has drained, which includes a hold of up to 32 s after an abort. A pipeline whose nodes never ran out has none. `LateCaptureTest.captureIsBackWithinTwoEpochsOfThePressureEnding` covers the leader's part.

`faults/run pressure` asks for more, which is two epochs. [One run](checks-of-the-contracts.md) took 5 in `no_room` and 9 in `full_directory`. The backlog may explain the first. The second has no known cause, and this argument does not cover it.
At e00f6911d, with `--rate 20000` on three cores and the store in memory, one run of each took 1 epoch, and `throttled` passed too.

## Captures are lost with a node

A capture counts as saved only once the manifest lists it, and a listed one is never torn. Captures whose logs wait on a node are pending, so nothing that was confirmed is lost. Each becomes a gap with a reason, and its output has been published.
They waited because the store was behind, which is the pressure under which gaps are allowed.

The promises of at most two gaps for a fault, of no gap for a slow store, and of none for `SIGTERM` assume in turn that the store keeps up, that the nodes live, and that logs land within 20 s. They did so in 0.4.0 too.
To keep such logs, a commit would have to wait for them, which is forbidden, or each would need a copy on another node. `LateCaptureTest.aNodeThatDiesTakesOnlyTheCapturesWhoseLogsItHeld` shows that no others go.

## Saturated cores

A step back reads T seconds of input again, and a repair runs them again beside the pipeline. If live input takes a share u of the cores, catching up takes at least T × u / (1 − u), which has no bound as u nears 1. Only dropping records could avoid that.

Freshness is promised from when a record is read, and only while the pipeline keeps up. Nothing promises a time to catch up. `status` must say that the pipeline is behind, which `KeepingUpTest` covers, and epochs must stay short in a backlog, which `BarrierDelayTest` does.
The run behind this row was not repeated.
