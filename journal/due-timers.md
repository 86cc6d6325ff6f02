# Due timers come before more input

## The problem

A task took one batch and fired 512 timers in turn. A batch can hold over a thousand records, so on a backlog in which each record sets a timer, the timers fell ever further behind.
After 100 ms of that, ordered input stopped waiting for them too. An independent check, by a model, found a left join of 1 s that held half of a million views, and a `process` that gave 18 of 180 timeouts.

## Options

| Option | Verdict |
|---|---|
| Fire more timers for each batch | Not built. One record can make any number due, so no ratio is enough. |
| Fire all due timers first, always | Not built alone. A barrier queues behind the waiting records, so every large window's close would hold its epoch open. |
| The same, but let records go ahead while a barrier waits | Not built alone. Each epoch would let another megabyte of records in, so slow timers would still fall behind without bound. |
| The same, and pause the sources from then until the timers have caught up | Built. |
| Park the waiting records in the snapshot | Not built. See below. |

A record that goes ahead still follows its own key's timers, as a recorded visit. It does not go ahead if the next operator could see the order. So on ordered input the 100 ms choose only when an epoch ends.

The pause travels back on grants, from task to task. Withholding credit would not do, since a source that waits for credit in the middle of a read can't send its barrier. An idle source is not paused, or it could not say that it had woken within its grace.

Clock timers can fall due without end, so input does not wait for all of them. Each turn visits 512 more keys than the other events since the last turn can have added.

## Numbers

The join now holds about 999 views, which is the finest that its script can tell. `DueTimersTest` has the backlog, and epochs that end among 100,000 slow timers while the source waits.

## What failed

- At first a slice of timers still fired before each batch in a barrier's way. The test's epochs among slow timers then took about 10 s in all. Taking those batches back to back made it 2 to 2.6 s.
- The first visit went by every record of a batch, also of a table's changes, whose keys are not the task's. That was found by reading the code.

## Why records are not parked

[Two](bugs/one-keys-timers-hold-the-epoch.md) [stalls](bugs/timers-before-a-window-hold-the-epoch.md) remain, in which a record must follow the timers and the barrier must follow the record. Only parking ends them. Both ways to park were followed through the code, and neither was built.

- **Beside the state.** The record is sent in one epoch and handled in a later one. Verifying a sender, `trace`, chains, `try` and `repair` all pair a sender's records with its reader's within one epoch.
- **In the key's state.** The pairing holds, but a plain `process` gains stored input. That needs a place in slices and anchors, conversion at an upgrade, and pseudonyms in a kept test.

A part of either would trade a long epoch, which loses nothing, for wrong verdicts.

## The independent check

A model that did not write the code ran these on real nodes, on four cores of a busy machine, before the mends below.

| What ran | Result |
|---|---|
| The 32 earlier scripts on time | 31 were right. The other is the stall of one key's timers. |
| 30 random chains on one ordered file, as a backlog, at a rate, and with slow timers | 29 gave the same lines all three ways. The other sent late records to a spread window, which is a merge, as the manual now says. |
| 5 pipelines with timers of 2 ms on three nodes, through kills, pauses, `stop` and `rescale`, and 3 more that 0.4.0 started | All 619,969 lines matched a plain model. But `stop` took 25 to 50 s among those faults, which was not compared with 0.4.0. |
| 10 shapes of idle operators, at parallelisms of 1 and 3, each woken once | All matched the model within 3 s. |
| 10 generated pipelines, with the tools | All outputs matched. Two narrow chains said that they could not verify a changed key. |

Three bugs were mended.

- **Timers missed a new table's rows.** Their wait ended as the table's batch was polled, and due timers come before a batch. It now ends once that batch has been applied.
- **`try` moved the timers behind a step of several tasks.** A stamp speaks for the step's other tasks, but a trial gave the stamp at the end of a piece to one channel alone.
- **`try` lost that step's stamps in an attempt's first epoch,** and so changed two lines for a parameter that changes none. It began an epoch before any channel had spoken, which counted them all as having had input.

One is left. In one of the 20 idle runs, `try` with such a parameter said that an operator's state differed, though no line did. Its watermark rose a step sooner than production's, probably because it was moved on while idle.

It now has a case. That pipeline showed it in six of nine more runs. It seems to need the live input to leap ahead before the quiet one first falls idle: six pipelines that woke and fell idle 120 times in all never showed it, though their timers were also of another kind. The cause is not known.

The spread window has a case too. Of its 200 overdue results, these many were late in a fast run and in a slow one:

| Window | 0.4.0 | Now |
|---|---|---|
| Not spread | 34 and 78 | 100 and 100 |
| Spread | 34 and 77 | 25 and 77 |
