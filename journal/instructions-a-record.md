# Counting a record's instructions

## The problem

[Tuning by the profile](per-record-cost.md) had stopped at about 1,000 ns a scan in the tasks. The profile was flat, and nobody
knew whether the time went on cache misses, stalls or plain work. The machine has no performance counters.

## Method

**Timing.** All sixteen tasks of parcel-eta on one thread, with tracing on, over 10M scans at 2,500 an event second, of which the
last 5M are timed. Builds take turns in one JVM, each in its own class loader, and their outputs and traces must have one
checksum. That leaves out reading, the log's copy, uploads and barriers. It ran on a Zen 5 core at 4 GHz, on a busy machine.
Two copies of one build differ by 2%, since the JIT decides differently each time, so a small change took ten samples.
Figures compare only within a row.

**Counting.** A small `ptrace` program stopped that thread at random and single-stepped 7,000 instructions. With the JVM's map
of compiled methods, that gives each method's instructions for one event, and the code that was really run.

## What that showed

A scan took about 10,000 instructions, at three to four a cycle: the tasks were busy, not stalled. `estimate`, whose function is
a few additions, took 2,300.

| Cause | Seen as |
|---|---|
| A check at every access | Five instructions for each word read through a `VarHandle`, and a limit check besides |
| Cursors in fields | A reader's array and position were loaded, checked and stored again for every component |
| Layers | `Slot`, `TaskState`, `Table` and `EntryLog` worked out one entry's address five times an event: 900 instructions outside the operator |
| Strings | 100 instructions each, with a call to the copying stub that spilled every register |
| A getter that was never inlined | Its signature named a class that an unrecorded run never loads |

## What was kept

In ns a scan. No stored byte, hash or fingerprint changed.

| Change | Before | After |
|---|---|---|
| Generated readers keep their offset in a local and check the limit once; `Unchecked` access; strings made without the stub; digits from a table; the key's hash inlined | 750 | 674 |
| Word-aligned entries, a shortcut for a window's newest pane, a class for each total | 764 (the first build) | 640 |
| `Prefetched`: the prefetch remembers where each entry is, and most events change it there | 798 (the first build) | 644 |
| Touching the end of an entry as well as its first 64 bytes | 645, 644 | 631, 632 |
| Encoding the value before the key is hashed | 631, 632 | 605, 629 |
| Shorter number parsing, and touching a timer chunk's lines together (ten samples) | 631 | 624 |
| **All of them** (ten samples) | **732** | **585** |

| ns a scan | Source | `track` | `estimate` | `lanes` | Timers |
|---|---|---|---|---|---|
| Before | 130 | 236 | 122 | 147 | 89 |
| After | 119 | 176 | 100 | 110 | 77 |

Tracing and fingerprints are 21 ns of 636, so a cheaper fingerprint was not worth a new format.

**`sun.misc.Unsafe`** had been tried before and had shown nothing, in whole runs that varied by 8%. It is used only if the JVM
allows it. Tests run without that flag, so there the same code is checked at each access and a wrong range throws. When the JDK
removes the class, `Unchecked` is the one place to change.

## What failed

| Change | Before | After | Why |
|---|---|---|---|
| Short strings that recur share their arrays (aa3bd74; ten samples) | 585 | 582 | Three dependent loads missed the first-level cache, and cost what the allocation had |
| Staging records, and hashing and routing a few dozen at a time (ten samples) | 624 | 631 | The wait for the hash was not being lost |
| Copying the next event's value one event early, so that its loads need not wait for the stores (ten samples) | 623 | 632 | Nor was that wait |
| Allocating strings' arrays by a switch over constant lengths (ten samples) | 624 | 633 | |
| A first probe without a branch | 637, 635 | 636, 662 | |
| Always copying 32 bytes of a value, without a branch | 657 | 752 | For a 64-byte entry the last word was in a line that nothing had touched |
| No compressed pointers; no allocation prefetch; `InlineSmallCode=20000`; `-ClipInlining`; no loop unrolling | | within the noise, or worse | |

Only the first was committed; the others were patches of a few lines.

Three designs were counted and not built. Keeping hot keys as objects would spare `estimate` about 150 instructions of a
scan's 8,000, and fingerprints need the bytes anyway. Carrying the key's hash in the record would spare about 150, for 24 more
bytes in the logs. Handing objects along with the bytes on a local edge would spare up to 1,000, but production would then run on
values that replay never sees.

## Wrong guesses

- **That the source would gain most.** It gained 8%. It already ran at 4.6 instructions a cycle, and most of those are the work itself.
- **That a rewrite would take the layers from 900 instructions to 240.** It took them to about 600. The JIT's code was nearly twice
  what counting the Java suggested: spills, constants loaded afresh, and a peeled copy of each loop.
- **That loops over words are cheap.** The JIT unrolls a counted loop, and entering it costs more than copying three words. Loops
  over short values now shift a bit instead of counting.

## Other traffic

The same harness on 4M scans of each spelling, before and after the first three changes:

| Input | Before | After |
|---|---|---|
| Default | 837 | 676 |
| Long ids (45 and 23 bytes) | 1,161 | 890 |
| Non-ASCII ids | 1,279 | 1,212 |
| Another order of fields, with spaces and nested unknown fields | 866 | 696 |
| The same, in another order on each line | 1,105 | 870 |

Non-ASCII ids had gained least. Encoding made two passes over a string and a call for each character, and JSON was decoded by the
loop that handles escapes. One pass each took 1,152 to 1,014. A line in its own order costs a mispredicted branch for each
field, which was left.

## What is left

A scan is about 8,000 instructions: 2,200 in the source, about 2,000 each in `track` and `estimate`, 1,300 in `lanes`, and the
timers. About 75 ns is waiting for memory, which on this machine delivers a random line in 7 ns at best. No method has over a
tenth of the time. The JSON parser is the largest piece, at 1,200 instructions for nine fields; vector instructions are the
evident way to shrink it, but their API is still an incubator module.
