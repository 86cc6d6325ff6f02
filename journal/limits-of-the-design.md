# Which limits break a promise

The known issues listed five limits of the design with neither a checked proof nor a case. A model compared each with the promises, by reading the code and its tests. Two are bugs.

| Limit | Verdict |
|---|---|
| Logs delay records when the link narrows | [An open bug](bugs/logs-for-a-distant-store-delay-records.md), whose fix leaves [another limit](#heavy-logs-for-a-distant-store) |
| Bounded input shares a slow store | A bug, which 0.7.0 [mends](upload-budget.md) |
| Recording is slow to start again | A limit after a slow store, and an open bug after a full one |
| Captures are lost with a node | Breaks no promise |
| Saturated cores | Breaks no promise |

## Two bugs that became limits

Release 0.6.0 listed two of today's limits as open bugs. [The aborted upload behind a reader](#an-aborted-upload-behind-a-reader) was its 18th, of class A, and [the record that is too large for its topic](#a-record-that-is-too-large-for-its-topic) was its 24th, of class C.
**Neither was fixed.** The plan for 0.7.0 decided to make the first a stated assumption and the second a stated limit, to keep their cases, and to have both arguments checked. Its research had called the first impossible, and the second no bug.

Three models that wrote neither the code nor the arguments have since judged them. The first ran both cases, and found that each argument holds only under conditions, which its sections below give. The second judged that neither is an impossibility, and pointed out that 0.6.0 counted both as bugs. The third only read the arguments and the guarantees, and agrees with the second.

| Row | What can't be done | What could be, and was not chosen |
|---|---|---|
| The aborted upload | In a bucket without versions, nothing tells it from a file that a reader took. | Asking in both cases would lose nothing. It stopped 2 of 11 plain kills, so we accept a rare loss of a file, which only the leader's log mentions. |
| The large record | Once it has committed, it can be neither delivered nor dropped. | A check before the commit would catch most. It was built, and was undone because it stopped every output and outlasted a raised limit. |

So both are trade-offs. The rows stay among the limits, as the plan decided, but a count of open bugs that is compared with 0.6.0's should include them. The first can still lose data.

The third model also read the argument of every other row among the limits. Each has one but for recording after a full store, which [has moved to the bugs](#recording-is-slow-to-start-again). The 20 s after `SIGTERM`, and keeping no second copy of waiting logs, are choices that the guarantees state.
One more row was a bug in 0.6.0, its 19th: [a renamed object](#a-renamed-object-in-a-declared-feed). The default now asks, and what is left needs a feed that breaks its own declaration. For such a feed, 0.6.0 stopped at a quick rename that 0.7.0 may read twice.

## Bounded input shares a slow store

This section is about 0.6.0. Since then, bounded input's logs keep to [the same budget](upload-budget.md) as all others, and the test that it names has gone.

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

For 0.7.0 the row was split. The wait for half of a node's room is by design, since it gives runs of consecutive captures. The gaps after a full store have [a likely cause](bugs/old-news-of-a-full-store-sheds-short-epochs.md), which is mended only for a long wait. Nothing argues that the rest can't be, so it was listed as a bug of class D.
Release 0.8.0 mends both that and [the wait for half of the room](bugs/recording-waits-for-half-of-the-room.md).

## Captures are lost with a node

A capture counts as saved only once the manifest lists it, and a listed one is never torn. Captures whose logs wait on a node are pending, so nothing that was confirmed is lost. Each becomes a gap with a reason, and its output has been published.
They waited because the store was behind, which is the pressure under which gaps are allowed.

The promises of at most two gaps for a fault, of no gap for a slow store, and of none for `SIGTERM` assume in turn that the store keeps up, that the nodes live, and that logs land within 20 s. They did so in 0.4.0 too. [The last has since gone.](bugs/sigterm-gives-up-on-logs-that-are-landing.md)
To keep such logs, a commit would have to wait for them, which is forbidden, or each would need a copy on another node. `LateCaptureTest.aNodeThatDiesTakesOnlyTheCapturesWhoseLogsItHeld` shows that no others go.

## Saturated cores

A step back reads T seconds of input again, and a repair runs them again beside the pipeline. If live input takes a share u of the cores, catching up takes at least T × u / (1 − u), which has no bound as u nears 1. Only dropping records could avoid that.

Freshness is promised from when a record is read, and only while the pipeline keeps up. Nothing promises a time to catch up. `status` must say that the pipeline is behind, which `KeepingUpTest` covers, and epochs must stay short in a backlog, which `BarrierDelayTest` does.
The run behind this row was not repeated.

## An aborted upload behind a reader

A model that had no part in [the argument](bugs/destroyed-copy-behind-a-busy-reader.md) checked it for 0.7.0. **It holds, so this can only be an assumption,** as long as a reader may delete files, the bucket keeps no versions, and a plain kill needs no operator.

We ran the case and its twin on MinIO. The next leader found the same three objects and the same upload in both. It went on in both, which gave 30 records of 30 in the twin, and 20 after the abort.

The leader's requests are the same in both histories until it dies, so only the request that shows the file could leave a difference. That request changes one key, which the reader then deletes, and uses up the upload, as an abort does. We looked for another way to show a file:

| Design | Why it fails |
|---|---|
| Stage an object, and show it by a conditional put or copy | The condition holds again once the reader has deleted the file, so a stalled leader or its successor doubles it. |
| Stage two uploads of each file | The spare is left in both histories, and a stalled leader's upload must still be used up by something. |
| A note before the request, or a receipt after it | The first is there in both histories, and the second in neither. |
| Ask whenever another leader's upload has gone | It loses nothing, but stopped 2 of 11 plain kills. We did not repeat that run. |

So "impossible" is too strong by itself: asking, versions or a reader that acknowledges would each close the gap, at the price of one of those three conditions. The loss needs an abort of just that upload while its leader is down, since a sweep takes the witness too.
Amazon's S3 was not tried. The guarantees assume that nothing deletes a recent upload, and now say what follows if something does.

## A record that is too large for its topic

Release 0.8.0 [checks records before the commit](bugs/record-too-large-for-its-topic-blocks-the-output.md). What follows is the argument as it stood for 0.7.0.

The same model checked this. **It is a limit, and breaks no promise,** but the reason that was given covers only a record that has committed.

Such a record can't be dropped or passed by those behind it, since the topic is promised each record once. Kafka refuses it, and consumers would not understand it in pieces. Only waiting is left.

A task could refuse it before the commit, and [that was built once](bugs/record-too-large-for-its-topic-blocks-the-output.md). No such check can be complete, since the broker measures the compressed batch, against a limit that may be lowered after the commit. So it would make the stop rarer, and would turn a record that a raised limit delivers into a crash or a dead letter. That is a choice, and we agree with it.

The argument rests on the stop being curable, which the case does not show. We ran it with a record of 4 MB, which is also above the Kafka client's default limit of 1 MB, and a topic that took 10 KB. `status` named `max.message.bytes`. Once that was raised, all three records arrived once and in order, with no command to Reprise.

## A log that leaves no evidence

Under `repeats=rotated`, a log that goes is [sought by its content](bugs/odd-archive-hides-unread-lines.md). One kind of history leaves nothing to find.

**Lines are appended after the last listing that saw a log, and it is then deleted or moved out of the folder, with no archive inside.** Take the same history without the append. Every listing and every read gets the same reply in both, since the only file that differed has gone. The second is what `rotate N` does at each rotation, and must not stop, so the first can't.
An open descriptor keeps the lines only while one task lives, and not through a stop or a failover. [Tasks now keep one.](bugs/log-deleted-with-unseen-lines.md)

That is the only history that can't be noticed. We once claimed the same for a log of which no byte was read, if its archive's name does not show whose it is. A tester, a model, refuted that: the lines are still in the folder. Such a file can't be told from another program's, which is a reason not to stop, but none to be silent. [`status` now names it.](bugs/unseen-log-with-a-new-name.md)

In release 0.7.0 three such histories were still silent, so that ordinary folders stayed quiet. [They are now named](accounting-for-files.md), and the rest of this section is about that release. In each, no task ever listed the log. Another model looked for a twin of each, which gives the same listings and bytes, and in which silence is right.

| The log's archive | Its twin | Verdict |
|---|---|---|
| Is dated no later than the input's beginning, or than the last log or archive of its name | An old archive is copied in with its time. | The twin is rare, so naming both would do. That needs the times of all the files that were there at the beginning, since those are compressed and renamed later. It was not built. |
| Differs only in numbers and compression from a plain file that is not input, and that was there at the beginning or came as in the next row | Another program rotates its own log. | It can't be told. The plain file may itself be an archive of the input's logs. |
| Is not compressed, has a name unlike any input's, and came between two listings of a running task, while no empty log went | Another program writes a file under a hidden name, and renames it. | It can't be told. The twins differ only in a name that no listing had. |

So the last two can be closed only by naming every new file that is not input. That would make each lock file and each staged delivery a problem in `status`. It takes a line in `status` that is not a problem, which was not built.
A kind of file for which the operator has answered a notice with `lost=` is passed over too, as that notice says. A `lost=` that answers a stop [no longer does that](bugs/notices-of-stray-files.md).

The search also rests on these assumptions, which are choices and not proofs:

- An archive's time of writing is no earlier than its last line's. One that can't be expanded and has a log's last known time is that log's, and has nothing more. A file that has the last known time of one that has gone is not an unseen log.
- A sound file of text that starts otherwise is not the log's. An archive that was encoded as text, or edited, is not found.
- An archive is in the folder by the time its log has gone, and a rotated log is among the input's last 500 files to leave. Otherwise only its name finds it.

## A renamed object in a declared feed

A model that did not write the code judged this. **Once an object's epoch has closed, its rename can't be told from a feed that keeps to `repeats=new`.**

One producer puts `a`, and later renames it, which is a copy to `b` and a deletion of `a`. Another puts two equal batches `a` and `b`, and its cleaner deletes `a`, which has been committed. The listings, bytes, ETags and times are the same. No reply says that an object was made by a copy, and the second producer may copy too.
The first is owed the records once, and the second twice. How soon the deletion follows is no evidence, since a producer that keeps only its newest batch deletes at once, and a rename may be slow. So 0.6.0's stop at a quick rename was a guess, which stopped the second producer and missed a slow first one.

Where the answer is unknown the default, `repeats=ask`, asks. `repeats=new` is the owner's answer to that very question, so a feed that renames objects must not give it.
One part can be told, because no cleaner may delete an object before its commit. [That now stops the input.](bugs/early-s3-rename-doubles-a-declared-feed.md) A task knows only its barriers, so a rename between the barrier and its commit counts as a later one.

## Changes in a folder that nothing orders

A model that had not written the temporal join checked this. **Part of it was [a bug](bugs/files-names-overrule-the-log.md),** since a change may have a place in the log. The rest is a limit.

Take a key's creation and its deletion in two files, with equal times or none, and no places. The same two files come from a row that was created and then deleted, and from an older row that was deleted and then created again. No reader can be right for both. The files' names are the only order left, and the manual says that they decide. Stopping instead would refuse every folder whose changes have no times and whose names do sort.

Changes of different keys with one `ts_ms` may also be read in either order. That can move an undated deletion to the event time of a change that was sent in the same millisecond. Its true time is unknown in any case, so this stays within [the definition](times-in-a-temporal-join.md).

## A top-N that release 0.6.0 stored

Three of 30 random scripts [differed from a run without expiry](sql-expiry.md) after an upgrade from 0.6.0. A model that had not written expiry read both releases' code and manuals, and did not run those scripts again. **The cause that was reported breaks no promise.**

The manual of 0.6.0 says that a top-N is renewed by "a row that is kept". A row that only equals one in a full top is not kept, so its key may expire and start anew, and a row is then given twice. The random test assumes the present rule, by which an equal row renews too. So a run without expiry is the wrong measure for the time before the upgrade.

Nor can the upgrade mend it. Release 0.6.0 stored nothing for such a row, so a key that had one looks like a key that had none, and a key that has expired is gone. One more lifetime for every stored top would save only the keys that have not yet expired, and would keep idle keys past the time that was promised for them. The manual now says that a stored top keeps its deadline.

## Heavy logs for a distant store

No sender can both keep up with heavy logs and keep the promise that they delay no record by two epochs. The promise allows gaps, so the logs give way. Another model has read the argument and worked out the table again, and found no fault under its three assumptions.

Assume three things. Every request to the store, of any kind, is answered after L seconds at the soonest. The link accepts bytes without pushing back, as a proxy does, and carries them in order. Its rate may fall without notice, to r.

Let a node log g bytes a second, in epochs of E seconds, and keep up. It then sends g on average, so there are spans of L seconds in which it sends at least gL. Let the rate fall at the start of one.
Whatever the node hears within that span answers a request from before it, so it acts as on a wide link, and sends those bytes. They take gL/r to cross.
State that is sent as the span ends waits gL/r − L for them. If the span ends anywhere else in an epoch, the next state comes at most E later, and waits at least gL/r − L − E.

| r is a 20th of g, and the node | The delay reaches two epochs once L is |
|---|---|
| Sends logs evenly, as ours does | E/9.5 |
| Times its logs as well as it can | E/6.3 at the most |

Ours keeps up until L is E/12. So between that and a sixth, a cleverer sender might do better, and beyond a sixth none can. A smaller r only lowers these figures.
With g of 4.5 MB/s, L of 300 ms and r of 200 kB/s, the delay is 6.45 s, or 4.45 s at best, against 4 s for epochs of 2 s.

The argument does not cover a store whose writes are slow while its reads are quick. A node now [reads behind its logs](receipts-for-logs.md), so L is the time of a read.

## Some least rate must be assumed

The fourth promise keeps one condition: the link still carries a least rate. **No recorder that ever records can do without one.**

Assume that logs and commits share a link which carries bytes in the order that it accepts them, can't be told to drop them, and may slow down to any rate r without notice. A proxy or a router with a deep queue is such a link.
Compare a run with the same run without capture. A recorder must at some time hand the link B bytes of a log, with B above 0. Let the rate fall to r just then. The recorder has seen the same past as on a link that stays wide, so it can't have acted otherwise.
The next commit's request is sent within an epoch E, and crosses at least B/r − E later than it would without capture. That passes 2E for every r below B/3E.

It is not enough that the link still carries state and output, which are S bytes an epoch. That gives only r ≥ S/E, so B could be at most 3S. Bytes leave that count only when an answer shows that they have crossed, which takes L.
So such a recorder logs at most 3S/L a second. S is a few kB for a pipeline that reads much and writes little, which could then not be recorded even on a healthy store.

The proof shows that a least rate is needed, and not which. That ours is 200 kB/s, or a 20th of the logs' rate, is a choice. It does not depend on the length of an epoch. A directory store gets each object whole, so its disk must write one, usually of 128 KiB, in two epochs.

The argument does not cover a store whose writes are slow while its reads are quick. A sender could read all the time, and so notice a narrow link long before a write would show it. That is [an open bug](upload-budget.md#what-the-fourth-landing-left-open).

## Deleted keys of a folder

Nobody but its author has checked this. A file of any age may still arrive, and only a key's last change says that the row in it is older than the deletion. A lifetime could drop that change, but a late or slowly read file would then bring the row back in silence, which is worse than state that grows.

## An idle neighbour

A node can't tell when an idle pipeline will get a record. So [the argument for a distant store](#heavy-logs-for-a-distant-store) holds with that pipeline's epoch as E, whoever makes the logs.
With g of 4.5 MB/s, L of 30 ms and r of 225 kB/s, keeping up puts 135 kB in the link, which take 600 ms. A record that comes just then, with epochs of 100 ms, is delayed by more than two.

One promise must therefore give. Holding logs to the idle epoch gives gaps all day on a healthy store. Holding them to the link as it was last seen delays only a record that comes before the link has drained after a sudden narrowing. We chose the second, which is a known issue. Release 0.7.0 counted every epoch as at least 2 s, and so delayed such records too.
