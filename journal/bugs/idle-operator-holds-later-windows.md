# An idle operator's open window held later windows back

**Found by** a tester of the first fixes, a model. The fix of [timers-missed-after-idle](timers-missed-after-idle.md) caused it.

**How it showed.** One input fed a window and fell idle. A second window, on the union of those results and a live input, then closed nothing.

**Cause.** An idle task names the time after which it owes results, and its consumers wait there. Nothing moved that task on.

**Fix.** A consumer that waits at such a limit says how far it would go, in a grant of no bytes. Once all of them would pass the limit, the idle task raises its watermark to the lowest of their times, fires, and names its next limit.
It asks its own idle producers in the same way. The new watermark is logged as an empty batch, so replay needs no new rule. A task with a clock timer is now idle too, with its watermark as its limit.

**What can't be mended.** An operator whose results also go to an output has two readers with opposite needs. If it fires early, records that come when its input wakes are late, and that output loses them for the sake of another branch.
If it does not, the other branch waits. A window has one result, so no design serves both, and losing nothing comes first. The same holds for a consumer that does not go by time at all.
[The case](../../faults/known/time-fixes/published-idle-window-holds-later-windows.sh) stays open.

**Tests.** `IdlenessTest.anIdleOperatorsOpenWindowFiresBeforeThoseThatItWouldHoldBack` and `anIdleOperatorsClockTimerHoldsNoWindowBack` both "timed out after 20 seconds" before the fix.
`anIdleOperatorsOpenWindowIsNotPassedAndHoldsNothingEarlierBack` demanded the wait. It keeps its assertions, as `aWindowThatIsAlsoPublishedIsNotPassedAndHoldsNothingEarlierBack`, for the shape that still waits.

**Cost.** The records of an input that wakes behind a live one are late at its own window, as they would be in a plain union. Speed was not measured.

## A bug of the fix

`spread-window-moved-on-drops-totals` was found by a tester of this fix, a model. A window with `spreading` was moved on, but its `-hot` operator owed nothing and stayed behind. That one then added up records as on time, and the window threw their total away, so they were in neither a result nor `lateTo`.
The `-hot` operator of a window that may be moved on now names its own watermark as its limit, so it is always moved on first. `IdlenessTest.aSpreadWindowThatIsMovedOnReportsItsHotKeysLateRecords` found no late output before that.

The same tester found two more.

- `try-never-moves-an-idle-operator-on`: once a fix changed an idle operator's watermarks, `try` and `repair` left it where it was, and withdrew the windows behind it. They now move it on wherever production did. `MovedOnTest` found those withdrawals before that.
  The other half has [a file of its own](try-never-moves-an-idle-operator-on.md).
- `second-reader-keeps-idle-window-from-moving`: an operator with two readers stays if one of them has no other input. That is the conflict under "What can't be mended", since that reader would lose records. The manual now says so.

## Bugs of that fix

The third landing's tester of the core, a model, found `spreading-makes-a-quiet-input-late` and `empty-spread-window-holds-live-windows`. The `-hot` operator's claim to owe results was passed on to the window's readers.
So they moved a window on that held nothing, which made its records late, or waited for ever if it could not be moved.

The `-hot` operator now says only what it really owes. Its window knows from the graph that it must never pass it, and asks it to go first.
`IdlenessTest.aSpreadWindowThatOwesNothingHoldsNothingBackAndStays` had a watermark of 499 in one shape, and timed out in the other.
The first mend hung at a parallelism of 3, since the `-hot` operator waited for all of the window's tasks to ask, and those that owe nothing no longer do. It now goes for any of them.

A reader also moved one idle operator on while another, which keeps its own time, held it anyway. That made records late for no gain. It now asks for no more than such operators allow.
`IdlenessTest.noOperatorIsMovedOnForAReaderThatAnotherHoldsAnyway` found two late records before that. An operator that is kept in place only by a second reader is not known to the first, which may still ask in vain.

## Why a published window still waits

One rule for all idle operators was weighed again. Never moving any on would break the promise for every such union. Always moving them on would keep it, but the quiet input's own output would then lose records that 0.3.0 published.
Three things are wanted: that output is whole, the second window has the first one's result, and the second does not wait. The result is not known until the input wakes, so no design has all three. Waiting is the only choice that loses nothing.
