# Where a scan's time goes

## The problem

The first whole run cost 3,500 ns of CPU a scan, no better than Flink or Jet. The pipeline written by hand costs about 590.

## Two plain mistakes

| Found by | Cause | Share of CPU |
|---|---|---|
| `Resolver` in the profile | A parsed Avro schema is not equal to its original, so every edge went through schema resolution | 19% |
| The kernel zeroing pages | The young generation kept growing; see `node-jvm-flags.md` | 20% |

With both gone, a warm JVM with no disk took 1,400 to 1,700 ns a scan, depending on what else the machine was doing.

## Measuring on a busy machine

Whole runs varied by 8%, which hid every smaller change. What worked was to load several builds into one JVM, each in its own
class loader, and have them take turns on the same input every 23,000 scans, on one thread, timing each operator. Two copies
of one build then differ by 1%. The input was 10M scans at 2,500 an event second, of which the last 3.5M were timed. That
harness leaves out the exchange, the log's copy, uploads and state runs.

The sampling profiler misled. It gave the key hash 5% and `Table.find` 5%, yet replacing the hash changed nothing: samples
land on a call when the stall is elsewhere.

## What was tried

In ns a scan. Each row compares builds within one run, unless it says otherwise.

| Change | Before | After | Kept |
|---|---|---|---|
| A copy of each step's class for each place in the pipeline, so that the JIT sees one type at each call | 1,054 | 1,010 | yes |
| One call that overwrites value and timer in place | 1,104 | 1,077 | yes |
| Sums of longs without boxing | 1,077 | 1,045 | yes |
| Values of 8 to 32 bytes copied as four words | 1,059 | 1,037 | yes |
| Values and keys under 8 bytes as one word | 1,068 | 1,052 | yes |
| A cheaper fingerprint, and log filters without a branch | 1,113 | 1,095 | yes |
| No log filters while the pipeline is behind (separate runs) | 1,130 | 1,073 | yes |
| Fixed-width numbers instead of varints | 1,102 | 1,070 | no: logs and state grow, and it is no longer Avro |
| Our own hash for keys of up to 16 bytes | 1,052 | 1,049 | no |
| Touching 64 keys ahead instead of 256 | 1,113 | 1,137 | no |
| Decoding a whole batch before handling it, to avoid store-forwarding stalls | 1,115 | 1,116 | no |

These were too small or too noisy for whole runs to show a gain:

| Change | Result |
|---|---|
| `sun.misc.Unsafe` for all memory and array access, with no bounds checks | 1,658 against 1,626 |
| `-XX:+UseCondCardMark`, in case tasks shared cache lines of the card table | 1,944 against 1,951 |
| `-XX:UseAVX=2`; `-XX:InlineSmallCode=8000` | 1,494 and 1,484 against 1,377 |
| A young generation of 2, 8, 32 or 512 MB | the source's own time was the same within 5% |
| The C library's `memcpy` into the log | 0.17 against 0.21 ns a byte, or 1% of a scan; not worth a native call |
| `mapValues`, so that a lane is not carried beside its own key | inside the range of three runs; kept for the bytes that it saves in the log |

The losers were patches of a few lines, and were not committed.

## Wrong guesses

- **Cache misses.** With 8 depots and a few thousand parcels in flight, all of it in cache, the tasks still took 988 ns against
  1,083. Touching slots a batch ahead has already hidden most misses.
- **The foreign memory API's checks.** Taking them all out gained nothing.
- **That class copies would matter most.** They give 4%.

## Warm-up

Each JVM spends about 9 CPU-seconds compiling, and about half as much again in slower tiers. That is a quarter of a run of
30M scans on one node, and three nodes pay it three times. It is a long tail: the costliest method takes 0.6 s and the next
0.2. Thresholds for the optimising compiler ten times higher moved time from the compiler to the lower tier (2,699 and 2,540
against 2,600 and 2,713 ns on 10M scans), a hundred times higher lost 25%, and turning tiers off gained 4%, within the noise.

## Against the baseline

60M scans on four cores of a quiet AMD EPYC machine, store on disk, in turn, in thousand scans a second:

| Commits | Baseline, 2f7642b | Later commit | Gaps, baseline and later |
|---|---|---|---|
| 495cc09 | 1,513, 1,250, 1,697 | 1,742, 1,810, 1,817 | 1, 2, 3 and 3, 1, 1 |
| 42249b9 | 1,720, 1,710, 1,597 | 1,879, 1,687, 1,870 | 4, 2, 0 and 3, 3, 3 |

The medians are 20% and 9% higher, but runs with different gaps did different work, so neither is a clean gain. `dd` wrote 2 GB to
that disk at 1.2 to 1.6 GB/s, yet the recorder's memory filled at 850 MB/s. Whether the disk slows under a longer load, or uploads
wait on saturated cores, was not known; [it was the disk](whole-run-costs.md).

## What is left

The profile is flat. Of the tasks' 1,000 ns, the source takes 200 (parsing 90), `track` 330, `estimate` 200, `lanes` 170 and
timers 110. Codecs and JSON alone take 300 in their own benchmark. The hand-written pipeline keeps its state in a fixed layout
and updates fields in place; we decode a state record, call a function that makes another, encode it and fingerprint it, three
times a scan. Closing that gap takes a different design, not tuning. The candidates, none of them built:

- Keep hot keys' state as objects between events, and encode it at the barrier. Fingerprints would have to be taken from
  the objects.
- Add up window totals before the shuffle, as the Flink peer does. A source would then have state, and the `lanes` log would
  no longer hold single scans.
- Generate one method for each operator that works on the encoded bytes, where the user's function allows it.

[Counting instructions](instructions-a-record.md) later took a fifth off, and overturned what is said above of `Unsafe`.
