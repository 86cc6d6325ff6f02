# One fused loop for a process operator

## The problem

A prototype with only fast paths ran parcel-eta's tasks 2.8 times as fast as 0.2.0. It put a third of that down to fusion: forced inlining,
a fresh `KeyState` for each event, and separate calls for "state" and "no state", so that the JIT removes the records. We built that for
`track` and `estimate` on real state, to measure it before going further. d846abf has it. The method is that of [the rows](packed-rows.md).

## What happened

Each operator got its own copy of the loop over rows, `RowLoop`, which stays. The rest was added in steps. In ns a scan, two runs each:

| Design | `track` | `estimate` | All | Garbage, bytes |
|---|---|---|---|---|
| Packed rows, inlining left to the JIT | 220, 225 | 128, 129 | 743, 746 | 821 |
| A fresh `KeyState`, two calls, codecs forced inline | 246, 249 | 127, 132 | 767, 802 | 803 |
| That, and state read and written as aligned words | 246, 249 | 133, 129 | 788, 784 | 769 |
| That, and the pipeline's own classes forced inline | 242, 257 | 133, 134 | 775, 826 | 745 |

The compiler's log said why so little went. The loop passed C2's limits of 18,000 nodes and 8,000 bytecodes part of the way through, and
whatever came last, however small, was left as a call. Calls on the path with state were refused as rare, because profiles freeze while
every key is still new. With `-XX:-ClipInlining` and `-XX:MinInlineFrequencyRatio=0` all of it fused. Four runs each, later and slower:

| Design | All | Garbage, bytes | Compiling, s |
|---|---|---|---|
| A fresh `KeyState`, one call | 807, 810, 819, 849 | 800 | 6.6 to 7.1 |
| Wholly fused | 774, 783, 820, 845 | 700 | 7.5 to 8.1 |

`lanes`, which neither touches, differed by as much between those runs. So the gain is 3% at most, for flags that apply to all of a user's code and a
way to name the user's classes to the compiler. We kept the fresh `KeyState`, which is also the simpler code, and nothing else.

Calling the JDK's internal `Unsafe` directly, which has two layers fewer to inline, changed neither the speed nor the compiling. It was a
patch of a few lines and was not committed.

## Why the prototype's gain did not come

We read the fused loop's machine code, with samples on each instruction. An event of `track` is about 1,200 instructions before its edge, and no
one of them stands out:

| Instructions, about | For |
|---|---|
| 330 | Finding, checking, copying and changing the entry, and hashing it for the trace |
| 250 | Decoding and encoding five varint fields of state |
| 210 | Making three strings and taking them apart again |
| 100 | Reaching the function and the steps behind it through objects, with a class check at each |
| 300 | The function, its records, the row, and spills |

The records that fusion removes were never the cost. The prototype differs in everything else at once: its state has a fixed width and is
never frozen, its functions and buffers are static constants, and it has no general case to test for. Removing the stalls on fresh stores
by aligned words cost as many instructions as it saved cycles.

## What is left

State of a fixed width, changed in place, would remove about 380 of those instructions. It needs a hash of state that does not go through
canonical bytes, a conversion at each flush and load, and a larger entry, which would no longer fit one cache line for parcel-eta. Passing
strings through undecoded would remove 140, given a proof from bytecode that the function does not look at them. We estimate the two at
90 ns a scan together, and built neither.

## The general paths

Order-ledger's tasks spent a tenth of their time making `BigInteger`s for decimals, and printed each UUID, time and decimal by encoding and decoding
it first. A decimal of up to 12 digits is now one word, and common types print from their objects. Side by side, `ledger` went from 1,452 ns an event
to 423, `orders` from 1,571 to 1,188, and garbage from 7,184 bytes to 3,637.
