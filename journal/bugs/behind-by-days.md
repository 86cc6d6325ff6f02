# "Behind" was late, absent, endless or wildly wrong

- **Found by** the project's own documents (`behind-by-days.sh`), and by two independent checks, both models: that of the console (`behind-is-wrong`) and that of upkeep (`ended-input-is-behind-for-ever.sh`).

| How it showed | Cause | Fix | Test, and its failure before the fix |
|---|---|---|---|
| Green for minutes while records queued. | Only sources were looked at. | An operator that is busy 99% of the time has a backlog, unless a bounded input has one. | `KeepingUpTest.recordsThatQueueAtAnOperatorAreABacklog`: "Expecting actual not to be null" |
| A failover closed the spell. | A restart empties the queues, so the source catches up for a moment. | Calm in an attempt's first 5 s does not count, nor does time in which nothing was heard. | `theCalmJustAfterARestartDoesNotEndASpell`: the same |
| "By 4 d" for a minute of input. | An unknown usual lag was taken for 0. | It gives no figure. | `aLeaderThatNeverSawItKeepUpGivesNoAmount`: "expected: null but was: 30500L" |
| "By 4 min of input" with 15 s left. | The figure is a delay, and took in quiet time. Nobody knows the event time of what is unread. | It is called a delay, and is at most the time since the pipeline last kept up. | `aQuietSpellBeforeABacklogIsNoPartOfIt`: 600181 was not less than 22000 |
| An input that had ended was behind for ever. | Its task no longer noted that it had caught up. | An ended source has no backlog. | `BacklogGaugeTest.anInputThatHasEndedHasNone`: "Expecting value to be false but was true" |
| `?follow=true&rate=100` was never behind. | Waiting for the rate counted as catching up. | The gauge has `limited`. It is apart from `behind`, which also lengthens epochs and steers scheduling. | `aFollowedInputHasOneForAsLongAsItsRateKeepsRecordsWaiting`: "Expecting value to be true but was false" |

- **Not changed.** A source that waits for a slow operator reads in bursts, so its rate over the last 2 to 4 s is often truly 0.
- **In a browser**, only the first was run: see [false-no-event.md](false-no-event.md).
- **Cost.** A pipeline that starts with a backlog, or whose leader changes during one, has no amount and no time to catch up until it has kept up once. Keeping the usual lag in the manifest would bring those back for the second case.

## It could still be far too small

The check of the console, a model, saw "by 32 s" beside a lag of 475 s, in one restart of three. One calm reading of an operator with a long queue had become its usual lag.

Only a source knows that it has read all there is. So an operator now goes by its sources' usual lag until it has been calm for 10 s. Using only the sources' was dropped, since an operator whose watermark trails by design would then look behind by that much.
An amount under a second is not shown, because records are known to be waiting. `KeepingUpTest` has a test of each.

An operator that has a long queue and is under 99% busy still counts as keeping up.
