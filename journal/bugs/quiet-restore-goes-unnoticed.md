# A restored store went unnoticed by its outputs

Scripts: `protocol/quiet-restore-goes-unnoticed.sh`, `known/own-sink-after-restore.sh`, `admin/restore-misses-what-a-fork-published.sh`, `admin/restore-overwrites-renamed-output.sh`,
`admin/restore-passes-marks-of-old-release.sh` and `brokers/restore-repeats-in-kafka.sh`. The independent checks of the protocol, of administration and of Kafka's brokers found them, all models. The project's documents admitted the second.

**How it showed.** After a store was restored from a backup, records were published twice, files were replaced, or epochs were skipped and counted as published. `status` showed no problem.

| Cause | Fix |
|---|---|
| An epoch that the place had passed if the store no longer knew its time. | The manifest keeps the last epoch that each output was given (`Deliveries`). An earlier epoch beyond that is refused. |
| A sink that checks nothing, or a mark of 0.2.0 that has no time, just skipped. | A leader knows which epochs it committed and has given to nobody. A sink that skips one of those is refused, and the manifest keeps that, so that the next leader does not take the skip for a repeat. |
| A folder read only the marks under its output's own name. | It checks those of all the pipeline's outputs when it opens. |
| A fork, or another Kafka prefix, left no trace under the old name. | The first epoch under the new name leaves a note under the old one (`Sink.handOver`), which is checked like an epoch. |

**Designs set aside.** Checking each place as a leader takes office is not enough if the place is away just then, and waiting for it would let an idle output that is down stop all the others.
Handing over by publishing an empty epoch under the old name would lose that epoch whenever the two URLs turn out to share their ids, as when only `batch.size` differs. So the note is apart, and nothing is skipped for it.
Refusing every sink that leaves parts unread would stop one that throws its output away, so that habit is learnt in the pipeline's first attempt.

**What a tester of the fixes, a model, then found.**

| Script | Cause | Fix and test in `RestoredStoreTest` |
|---|---|---|
| `restored-sink-is-taken-for-one-that-discards.sh` | The habit was first learnt in any version's first attempt, which a restored store can run again. | Only the pipeline's first counts: `aSinkThatComesLaterIsRefusedIfItSkipsButNotIfItDiscards`. |
| `discarding-sink-is-stopped-after-a-restart.sh` | This fix caused it: a sink that discards was refused if its first output came in a later attempt. | Before such a refusal, the sink is offered an epoch that nobody can have, whose part throws when read. One that leaves that unread too goes on. The same test shows it. That offer did harm, and [is gone](probe-poisons-a-dry-run-sink.md). |
| `fork-after-a-restore-repeats-output.sh` | A handover wrote its note and checked nothing. | It checks the old name's epochs first: `aForkOfARestoredPipelineRepeatsNothingUntilItIsRedirected`. A fork with `--republish` neither checks nor leaves a note. |
| `fork-to-another-s3-server-never-publishes.sh` | This fix caused it: a bucket of the same name on another server passed for the parent's place, whose server was gone. | The endpoint is part of a folder's place: `EpochDeliveryTest`. |
| `fork-into-an-emptied-folder-never-publishes.sh` | This fix caused it: the handover claimed the folder as the parent. | A folder that is not the parent's gets no note: `aForkPublishesToAFolderThatWasEmptiedAfterItsParentEnded`. |

**What is left.**

- A sink that checks nothing is found out only by an epoch that its leader committed itself. If that leader dies first, up to eight epochs can be skipped before the output stops. One that overwrites and checks nothing is never found out.
- A connector's note is left only if the old URL still works, since revoked access is a common reason for the change. A warning is logged otherwise.
- A backup from between a `cancel` and its fork can be forked again under another name, and that repeats the first fork's output.
- Forks that releases up to 0.3.0 made left no note.

**Tests.** `RestoredStoreTest.whateverWasPublishedSinceTheBackupIsNoticed` and `aSinkThatThrowsAllAwayIsNotTakenForOneThatSkips`, `CommittedPartsTest`, and `TornIT.anEpochWithWhichAnotherNameTookOverIsCheckedAndNotSkipped`.

**Cost.** About a hundred bytes for each output in each `Published` entry, and one more listing or request as a sink opens. Not measured.
