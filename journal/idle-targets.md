# How far an idle operator moves on

## The problem

An idle operator's open window holds back its readers. They used to ask it, on grants, to move on. A reader could ask only for what it had heard of, so [one reader behind another](bugs/idle-window-holds-a-reader-with-its-own-input.md) waited for ever.
A rule that left such a reader out covered one shape. Trials had to run up to 20 passes to learn what would have been asked.

## Options

| Option | Verdict |
|---|---|
| Readers pass on how far they would like to go | Not built. It keeps the messages that run backwards, and so the passes of a trial. |
| The leader works out each target | Not built. It has the plan but not the code, which says what waits for a watermark. |
| The barrier carries how each operator stood at the last commit, and each task works out its own target | Built, as `Standing` and `IdleTargets`. |

An operator's reach is what its sources alone would give it. An idle one's target is the lowest that its readers go to. A sender that can't move caps its readers, and that is repeated until nothing changes, so nothing moves in vain.
The old way knew only of senders that the graph fixed. `IdleTargetsTest` compares 300 random graphs with a model that only colours them.

The price is time: windows behind an idle operator close up to two epochs later than they did.

## What no system can do

An idle input has a window open. Its result goes to an output, and also to a second window that has a live input. Three things are wanted.

1. The output has every record of the idle input that is on time by that input's own watermark.
2. The second window's result is final, and includes the first window's.
3. The second window closes though the idle input stays quiet.

Take a run in which the input never wakes. By 3 the second window is published at some moment, and by 2 it includes the first window's result over the records so far. Take another run, which is the same up to that moment, and then has one more record in the open window.
The system can't tell them apart, so it has published the same. By 1 the first result now counts that record, so the second includes a result that is not the first window's, against 2.

Giving up 1 loses a record, and giving up 2 is a wrong answer. Reprise gives up 3, and `status` names the window that waits and the one that holds it.

A model that did not write this proof checked it, and agrees only for the window that the open result belongs to. The case also asks for the nine minutes after that one, which the result can't change.
A system that held each window back by itself could publish those, and would lose no more than Reprise does when an idle input has nothing open. They wait only because a task has one watermark, so the case stays, as a stall.

## Quiet time

A partition's quiet time began again at any read that gave something, and was given back only if that read also caught up. It now adds up while the partition is caught up, and only a record with a time resets it.
An outage that wakes an idle partition resets it too, as before, since writers may be about to send what they had held back.

An idle operator used to count at the highest of its tasks' watermarks. One task could wake and rest again before another had said that it had records. It now counts at the lowest. That was found by reading the code, and `WatermarksTest` has it.
