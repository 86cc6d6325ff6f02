# What the JIT costs, and what it gets wrong

## The problem

Recorded parcel-eta ran at 2.7 times its peers, and the target was 3. A scan cost 1,600 ns of CPU in whole runs on Zen 3, and 585 in
[a harness of the tasks](instructions-a-record.md) on Zen 5. We suspected traffic between cores.

`perf record -e cpu-clock` of 60M scans on four Zen 3 cores, at ecedc03, said otherwise. Neither machine has performance counters.

| ns a scan | Tasks' Java code | Optimising compiler | Quick compiler | Flushes | Tasks, in the kernel and C library | Collector | The rest |
|---|---|---|---|---|---|---|---|
| Zen 3, 60M scans | 1,301 | 176 | 23 | 66 | 117 | 19 | 44 |

Each large method took about twice as long as on Zen 5, the parser (107 against 53) as much as the loop that first reads another core's
batch (119 against 67). So most of the gap was the processor. What stood out was the compiler: 10 CPU seconds a node, a third of a core
for the whole run. Slower tiers took about 4 more. Their code lies in its own part of the code cache, so samples can be told by address.

## Why so much

`-XX:+LogCompilation` showed three things.

- **A record's path was compiled many times.** An edge's encoder was compiled alone, and again inside each step above it. `Slot.commit`
  was compiled five times, as the first new page, removal and barrier each took a branch that had been left out.
- **A pipeline's first second went on the JDK's class-file code,** which had just become hot by generating codecs, and was then finished with.
- **Inlining followed counts that were wrong.** Four threads race to update them, and they freeze while every key is still new. The log
  had `Native.getLong` as a "low call site frequency" inside the loop that exists to call it.

## Options

Two runs of 16M scans shared four Zen 5 cores, so that both met the same neighbours. In ns a scan; one pair each, and two runs of one
build differed by up to 5%.

| Flags | Tasks | Compiler | Without: tasks | Compiler | Kept |
|---|---|---|---|---|---|
| Force codecs, parser and printer into one piece with the user's function | 945 | 518 | 846 | 287 | no |
| Thresholds 20 times higher | 1,549 | 137 | 917 | 300 | no |
| No tiers | 984 | 331 | 853 | 337 | no |
| Per-batch code left to the quick compiler | 885 | 163 | 824 | 231 | no: it only moves the cost |
| No uncommon traps | 1,137, and 350 in native calls | 207 | 833 | 222 | no: presumably constructors' method handles lose their intrinsic |
| One trap a method, and then all its branches | 823 | 236 | 810 | 282 | no: the optimised code was about 5% slower, for good |
| Six optimising threads | 1,071 | 354 | 1,147 | 270 | no; these two ran in turn |
| Loops replaced on the stack 50 times later | | | | | no: a rare pass over a table stayed slow, for 142 ns |
| No unrolling, peeling or unswitching of loops | 780 | 223 | 836 | 257 | yes |
| `InlineSmallCode=1000` | 841 | 178 | 855 | 224 | yes |
| Class-making code left to the quick compiler | | about 185 | | about 235 | yes |

Once warm, in the harness, the loop and size flags cost nothing: 618 ns against 615, five runs each. The loop flags do turn off the vectorising of
a pipeline's own loops; `REPRISE_JAVA_OPTS` can turn it on again.

**Flags alone made things worse.** With the first set, on Zen 3, tasks took 1,212 to 1,886 ns where the old build took 1,158 to 1,522,
because a tiny method in the prefetch loop was no longer inlined. `MinInlineFrequencyRatio=0` cured that, but pulled `ByteWriter.grow`
into `reserve`, which was then too large to inline anywhere. So `scripts/compiler` names what is always inlined and what never is. A list
can go stale, and a test checks its names. The JDK's annotations for this work only in its own classes.

## In the tasks

The harness of the earlier entry, five processes with both builds in each. No stored byte changed.

| Change | Before | After | Kept |
|---|---|---|---|
| Offsets as longs, leaner word loops, no new layout for a value of the same length | 709 | 685 | yes |
| Touching the second line of a probe, and routes by a multiplication | 666 | 654 | yes |
| Strings' arrays not zeroed | 654 | 641 | yes |
| One-digit ints, and strings of two words, in JSON | 625, 614 | 616, 606 | yes |
| Enum names by a table of whole words | 647 | 646 | no |
| An abstract class for `KeyedLogic`, to spare an interface call | 616, 606 | 619, 604 | no |
| The index's addresses worked out in a loop before the one that loads them | 647 | 655 | no |
| Everything inlined, so that escape analysis may remove the records (separate processes) | 625 | 634 | no |
| Spills to the stack instead of vector registers; one prefetch an allocation (likewise) | 615 | 625; 617 | no |

The probe came from timing single instructions: a probe that ran on into the next line took 3% of the harness's time, one miss at a time.
The losers were flags or patches of a few lines, and were not committed.

## The result

60M scans on four Zen 3 cores, unchecked, f7d1ace beside the same with these changes. They ran at the same time on separate cores, which
changed each round, and the host was noisy.

| | Before | After |
|---|---|---|
| Seconds | 27.8, 31.7, 37.6, 35.2, 33.3 | 27.4, 24.5, 34.3, 33.7, 28.7 |
| Optimising compiler, ns a scan | 167 to 204 | 97 to 124 |
| Flushes, whose timers are now touched ahead | 68 to 106 | 51 to 90 |
| Three nodes on Zen 5, 30M scans, in turn, seconds | 13.3, 13.9, 13.2 | 11.8, 10.0, 10.3 |

That is 12% on one node, as the geometric mean of the pairs, where we had hoped for 15, and 29% on three.

Other traffic, in CPU seconds for 10M scans, the two builds sharing four Zen 5 cores. Warm-up weighs heavily on runs so short. A third
run of each input was checked, and was right.

| Input | Before | After |
|---|---|---|
| Non-ASCII ids | 21.9, 25.0 | 20.1, 19.8 |
| Long ids | 21.7, 20.5 | 17.7, 17.9 |
| Shuffled and unknown fields | 21.2, 19.9 | 15.4, 16.6 |
| One dominant depot | 13.9, 15.0 | 12.1, 12.5 |
| Ten times the parcels | 22.1, 21.7 | 18.8, 20.4 |

**The headline did not move.** Alone on the machine, in turn with the peers, f6f50a0 ran at 2,468, 2,460 and 2,549 thousand scans a second, where
573bf0b had run at 2,519, 2,276 and 2,487 on another day. Flink's median was the same (918 and 920), Jet's nearly (894 and 907), and the baseline's
6% lower (1,709 and 1,819). So the gain is 6% by the baseline and none by the peers, against 12% side by side. We don't know why. Three busy
builds on one host may make the compiler's work dearer, and the earlier build was not run in this series, which would have settled it.

## Wrong guesses

- **That one fused loop would remove the records and strings.** It gained nothing once warm, and nearly doubled the compiler's work.
  A string's array has no constant length, so escape analysis keeps it.
- **That an edge waits for its key's hash.** Routing by the previous record's hash, which is wrong but waits for nothing, saved 2 ns an edge.

## What is left

The compilers and slow tiers still take about 11 CPU seconds a node on Zen 3, in 1,400 methods of which none has over 3%. Young
collections stop the world for 3 to 4% of a run. A larger young generation should halve that, but 128 MB is what a small container can
give, and promoting at once changed nothing. Waiting for state's cache lines is a tenth of the tasks' time, and Java has no prefetch
instruction with which to overlap it with work. Vector instructions for JSON were not tried: the parser is now a twelfth of the tasks.
