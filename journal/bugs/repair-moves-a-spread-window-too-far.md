# `try` and `repair` moved an idle spread window further than a real run

**Found by** the third landing's fixer of trials, a model, with the fuzzer of [repair-makes-spread-windows-results-late](repair-makes-spread-windows-results-late.md).

**How it showed.** An idle spread window was moved on once to give its results, and its reader then went further. When its input woke, the trial made records late that production and a real run had on time.

**Cause.** Wishes only accumulated from pass to pass. In an early pass the window had not been moved yet, still owed its results, and so asked its adder again each time that its reader rose.
Other operators ignore a wish once they owe nothing, but an adder moves for any.

**Fix.** Once the passes have settled, the wishes that a spread window did not repeat in the last are withdrawn, and the run is made again. A window no longer asks one of its adder's tasks merely to catch up with another, which would repeat any wish.

**Test.** `MovedOnTest.aSpreadWindowThatOwesNothingMoreIsLeftWhereItIs` failed before the fix, with one task and with two.

**What failed.** The first draft now and then refused in that test. An ask on a whole 100 ms was answered at that same clock, so the next pass did not repeat it, and it was withdrawn and asked in turn. The answer now comes at least 1 ms later.
With the span cut to 1 ms, which makes every ask such a tie, the draft failed at once and this did not.

**Cost.** Such a trial takes at least one more pass. If withdrawing and asking never settle, it refuses after 20, with exit code 3.
