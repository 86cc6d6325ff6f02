# What a kept test must hold

## The problem

A library's pipeline missed a return that was typed in capitals, and a dozen epochs later reminded the member of the book. `keep` made a test
of one event, the reminder, with an approved file of 0 bytes. It passed on code that emits nothing.

Two things went wrong together. The search let a key start from production's state before any kept event, and so from one that the bug had
already written. The fix happened to mend that state at the next event, so the test still told the two jars apart. And "tells them apart" was
all that was asked: a fix that removes a line differs from the bug just as silence does.

## The cause

A key may now start only at an event before which both versions agree on its state. The cause is then in the test by construction, with no
need to recognise it. The same bundle gives 3 events: a right reminder, the return, and the wrong reminder.

This needs all 64 bits of each state's hash. With the one byte that a log keeps, a key of a thousand changed events seemed to agree again
every few hundred, and a test that should have had 2 events had 3 and began from a spoilt total.

It costs something. The search used to prefer the nearest cause, which for a running total is a few events back and keeps production's very
bytes. It must now go back to the first, since the total never agrees again.

## The state after it

The alternatives were the final state, which existed, and the state after every event. The final state misses a fix that mends late what it
should never have written. Every event's state doubles the file. So only the first event of each key after which the versions differ has its
state approved, and the test names it (`withStateAfter`), where a person can see it and remove it. How a large state is cut into parts is left out,
so that a change to the engine does not fail users' tests.

## The corrected line

[Shrinking](shrinking.md) chose at most 8 events for production's bytes, against 37 events and 15 KB. The corrected line is worth more than
production's bytes were: it is the one that the engineer saw in `replay` and judged right. So the search first looks for a test that gives
both the wrong and the corrected line exactly, with up to 64 events. At about 400 bytes an event, that stays under 50 KB.

Unbounded, that search took up to 50 s on a chain of thousands of changed events, so it stops after playing 60,000. Beyond either limit it
at first only thinned, and said so. For parcel-eta's hottest depot, a chain of 157,016 events gave 2 events in 3.6 KB, in 9.1 s against
7.7 s before (one run each on a busy machine). Such a test had the fetched event, but with other values, so nobody had ever judged its line.

## A line that is far from its cause

A depot's line has its count of scans, so every event between the cause and the line is needed for the exact bytes. There were three ways to get them.

| Option | For the last line of a depot of 282,827 scans |
|---|---|
| Keep every event between | About 110 MB, at 400 bytes an event. Not run. |
| Swap the fix's state in halfway through one bundle | A bundle has one starting state for each key, so this needs a new format. Not built. |
| A second bundle: the event alone, from the fix's state just before it | 6,333 bytes for the whole test, which JUnit ran in 1.5 and 1.7 s on a busy machine |

The third had been passed over for two reasons, and neither held. That step may pass on the bug, but it is in the same test method as the step with the
cause, which does not. Its state may have a type that production's plan lacks, but it is a bundle of its own, so its plan takes the fix's types for that
operator's state and input. It records no outputs, since production never had that state, and its scope says where the state came from.
It costs one more run of the fix over the whole bundle, which looks at the state of that one event only.

`keep` plays the step and compares it with the whole bundle's line. They differ if the line depends on more than the key's state, such as a broadcast
table that the fix changes. Then all the events stay, up to 2,000, which is about what fits the limit of 1 MB, and beyond that `keep` refuses.

The first version refused a chain in one run of a test and kept it in the next, since the merge decided which line came last. A fix upstream may no longer
send the fetched record at all, and no state can say that. The search now keeps the event that used to send it. A timer that the fix no longer sets has no corrected line
either. A timer that the fix sets instead may have the same number, so there the search asks only that the two versions differ.

The test of an unsent record found an older fault. A record that only the fix sends was taken to arrive at the start of its batch, and not at its
place within it. So the batch's first event counted as spoilt, and the search turned down every guess that began there.

## Silence

If the fix has no output for the target, the search adds a witness: the key's last earlier event with an output, another key's, or the key's
next. If there is none, `keep` refuses. The proof takes the operator's outputs out of the fix's transcript and runs the test's own comparison
on the rest. Rewriting the user's jar to emit nothing was not needed. The proof holds only if an approved line is an output of that operator, and
no mute code has such a line, whatever it does to its state. Overlooking gained fields can't supply one, as it never adds a line. `OnCallIT` checks this
from outside: it compiles parcel-eta without its `emit`, and runs a generated test on it under JUnit.

A crash is exempt. Its bundle has one event, and ignoring that event is a common and right fix. Its test approves the final state instead.

## A second step can't carry the fix's broadcast tables

The second step starts from the fix's state for one key, but from production's tables. So `keep` refused every fix to what feeds a table, which
`OnCallOperatorsTest` caught. The first guess was the limit of 2,000 events. It was wrong: the excerpt had under 200, and even all of them did not give the line.
Such an operator now gets the first step alone (7.5 KB), which still fails on the bug and on silence, and `keep` asks for a review of its values.
Giving the second step the fix's tables would close this, and has not been built.
