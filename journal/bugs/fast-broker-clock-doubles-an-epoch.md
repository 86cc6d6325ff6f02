# A broker whose clock is days ahead gets an epoch twice

**Fixed** in landing 5, but for two narrower forms, which are [open](#what-is-left).

**Found by** a fixer, a model, in landing 4, as it checked why the guarantees no longer said that no promise depends on clocks. They said so in 0.3.0, whose page on connectors already named this dependence.

**How it showed.** An epoch is in its topic, but does not yet count as published, and the node dies. The broker restarts with its clock eight days ahead, and expires the marker and the producer. The next leader sent the epoch again, so 100 records became 200.

**Cause.** With neither a marker nor a producer, a lane looks like one that has never begun. `Takeover.mayHaveBegun` then went by the epoch's age on the nodes' clocks, while Kafka forgets by its own.
Kafka's source of October 2024 expires offsets, producers and transactional ids each by the broker's wall clock.

**Fix.** After its marker has committed, and before its first record, a lane puts an empty object beside the epoch's staged parts (`Sink.Part.noteBegun`, `BegunNote`). A marker that is missing though that note exists has been lost, so the output stops with the usual refusal and its way on.
The note never makes a lane skip anything, so it can't lose a record. It is of one epoch, one lane and one topic id. So a new lane, one that was quiet until its marker expired, one that died before its marker, and an epoch that is redirected to another topic all go on.

The test of age stays, as a second reason to stop. Taking it out would double an epoch that has no note and has really waited for a week.

**Tests.** `TornIT.aMarkerThatIsGoneIsMissedWhateverTheBrokersClockSaid` and `ConnectorSinkTest.aLaterTryFindsWhereAnEarlierOneBegan` were both seen to fail first. The former has no wrong clock: it leaves Kafka in the state that one would.
`TornIT.anEarlierEpochsMarkerIsNotMissed` guards the quiet lane. The original case passed, and is now the first case below with `CONTROL=1`.

**Cost.** One empty object for each lane and epoch that has records, and the time of one write to the store before each epoch's records. Lanes write theirs side by side. It was not measured.

**Set aside, on paper.**

| Design | Why not |
|---|---|
| Refuse whenever both are missing and the topic has had records | That is every first epoch of a new lane in such a topic. |
| Refuse only an epoch that has been given before | A plain kill, or an outage of Kafka, before a lane's first marker would stop a healthy output. |
| Search the topic for the epoch's `reprise-id` | With no marker it must read the whole topic, and retention leaves the answer unknown. |
| Ask the broker's clock too | It misses a clock that has been put right since, and a broker that stays ahead would stop every new lane. |
| One note for each lane, and not for each epoch | It would stop a lane that was quiet until its marker expired. |

## What is left

**An epoch with no note** (case). Release 0.3.0 wrote none. A full store takes none, and publishing must go on, since it frees the space. A backup may be older than the note.
Such an epoch is still judged by its age. To refuse it instead would stop a healthy pipeline that is carried on from 0.3.0 with a new or quiet lane. The case shows the first of the three; the others follow from the code.

**Compaction** (case). The fixer found this by looking for the same mistake elsewhere. `Takeover.count` takes a gap in a partition for harmless until `delete.retention.ms` has passed on the node's clock, since until then a commit would still show.
If later records replace all of a transaction's in a partition, and the broker's clock then jumps a day ahead, the commit goes too. Those records are sent again, over the newer values. No code was tried for this form:

| Design | Why not |
|---|---|
| Doubt every gap, or every gap once a note says that a commit was asked for | With right clocks, a kill followed by ordinary compaction would stop an output that now carries on exactly. That is far likelier than the jump. |
| Also read the broker's time from the abort that the takeover causes | It misses a clock that has been put right since. |
| Let the marker's transaction leave a commit in each partition. Compaction should remove that one no later than those after it, so while it stands, none is gone. | This needs no clock, and is the thing to try next. It changes the marker's format, and makes its transaction one that Kafka can tear, which was too much for the last landing. |

**After 0.4.0,** [stored intents](../kafka-intents.md) mended what was left, and tests replaced the cases.
