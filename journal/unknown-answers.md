# Saying "unknown"

## The problem

Several commands gave a firm answer about what they had not looked at. `find` said "0 matches" of expired epochs, `hold` held captures that were
gone, `try` said "identical" of a changed watermark lag, and `trace` named a record that had not set the timer. Each was written to cover the
usual case, and fell back on the nearest plausible answer.

## find and a key's history

A search now collects all that it could not cover, and with no match exits with 3 unless that is nothing. So on any pipeline older than its
retention, a miss without `--at` is "unknown". That seemed harsh, but the person asking has a line in hand, and its having expired is the likeliest
reason for the miss.

A swept gap has no list of parts in the manifest. Keeping that list would have cost storage for every gap and left old stores as they were, so
the parts are found by name in the output folder. The epoch's total of output bytes is still in the summary, and shows whether a reader has taken any.

## try

The lag was missed because `try` compared events, and a watermark belongs to none. It now first replays each task as `replay` does, so it can't
be the more lenient of the two, and pairs events only where that fails.

The harder case is a bug that wrote a wrong state before the tried epochs. Carrying the new code's state forward does not help, as the
first epoch still starts from production's. Trying every retained epoch has no bound. So by default `try` goes back up to 120 epochs while
nothing changes, and passes only if it reached the first event. `--epochs N` is how a person says that the earlier state is right.

## trace

A key's cell shows only its earliest wake time, and for clock timers not even that. The fallback was the key's last write. Timers are now read
out of the state, and followed back to the event that added them. Writing that test showed that a list of longs and a set of timers with long ids
had the same name in a state's JSON, and that the list was decoded as timers.

A trace kept two copies of the key's state for each of 50,000 events, and ran out of a 4 GB heap on a list of 8 million. Sharing unchanged parts
would have bounded the memory but not the time, since each look passes over every part. It now looks at as many events before the traced one as
128 MiB allows, and plays the part again for an earlier cause. That list is traced in 24 s on a busy machine.

## A late record in a chain

[Chains](chains.md) placed an added record before the first watermark that reaches its time, even if its sender had already sent that watermark.
The sender's watermark is in the bundle, so such a record now waits until the receiver's would pass it. A slice of a source had no watermarks at
all; each of its steps now carries the one from before its lines. The one from after them would have made most records of a backlog late.
Captures of earlier releases keep the old order, since tests were approved on it.
