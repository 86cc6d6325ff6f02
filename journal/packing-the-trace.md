# Packing the trace

## The problem

In 0.2.0 the trace, fired timers and batches' heads took 26 of a scan's 333 logged bytes. Beside packed rows and lines they would have
been over a quarter of a log that must fit in 75.

## What was built (`ed7997e`)

A task appends one 16-bit symbol for each output and one for each event's end, which carries a byte of the state's hash. Once a cause,
these are read as words of three or four symbols, and only the bits that vary among the words are kept, with `Long.compress`. Events
mostly do alike, so what is left is the fingerprint and which of an operator's tasks was sent to. The same packer takes fired timers,
turned into columns. Which bits vary is said once a segment, so a small batch pays one byte for it.

| Bytes a scan, on 14M scans | 0.2.0 | 4 tasks an operator | 64 tasks |
|---|---|---|---|
| Routes and fingerprints | 17.3 | 4.26 | 6.15 |
| Fired timers | 8.1 | 1.32 | 1.40 |
| Heads of entries, for 0.008 and 0.1 causes a scan | 38 a batch | 0.23 | 1.98 |

The first column is from another input with more timers. On the same input and one thread, 0.2.0 took 17.1 and 6.5 against 4.24 and 1.17.

## Set aside

- **Routes derived from keys.** A slice of one key must find its outputs without running the other keys' events, whose state it lacks.
  The routes cost 0.75 bytes a scan at 4 tasks and 2.25 at 64, so they stay.
- **Runs of events with the same ports** need a branch at each event, which a filter makes unpredictable. Not built: varying bits give
  the same size for like events, and about 9 bits a symbol for unlike ones.
- **No fingerprint** would save 3.3 bytes. But code that is not deterministic could then be placed no closer than its epoch. Not built.
- **A second pass** to find the varying bits first was replaced by packing in the hope that they are as before (`67da2ed8`).

## CPU: no gain

The sixteen tasks of parcel-eta on one thread, with variants in class loaders of their own taking turns on the same 25,000 scans. These
are medians over 36 JVMs on an otherwise idle machine, in ns a scan above about 830 untraced. Copying and checksums are left out.

| | 0.2.0 | `67da2ed8` |
|---|---|---|
| Symbols, hashes and digest | not measured alone | 34 |
| That, and encoding the entries | 48 | 55 |
| That, and filters and anchors | 106 | 85 |

So the trace is a fifth of the bytes for 7 ns more. The guess that fewer stores would make it cheaper was wrong. A profile of a node
puts most of it in what is done at each keyed event: reaching the value that was just written, and hashing it, at 3.4% of the tasks'
time. Leaving out only the hash of the value saved 8 to 26 ns in 1,150 on a busy machine, and the old hash in its place saved about 7, which
was within the noise.

What would remove it is to hash nothing in production, and to verify a task's state against its closing snapshot instead. That gives up
placing a difference of state in code that is not deterministic, and makes an audit read two snapshots. It was not tried.

## A new hash of state

The old hash multiplied each word and rotated. A flip of a word's top bit therefore moved exactly one bit, and a flip of bit 28 in the next
word cancelled it, in the digest too. The new one folds a full 128-bit product for each 16 bytes. A test flips every pair of bits. Old logs
and bundles replay with the old hash.
