# Compiled code across attempts

## The problem

With [heirs](heirs.md), no restart waited for downloads, yet most gates were missed. `bench/disturb.py` prints the events handled in each second, and a flight recording showed where those seconds went.
All figures but the last table's are single runs on a shared, loaded machine.

| At a load of 2.1M a second | Thousands of events in the first seconds | Fresh after |
|---|---|---|
| Kill | 101, 370, 1,161, 2,954 | 8.0 s |
| Join | 159, 160, 437, 1,245, 3,537 | 10.1 s |
| Upgrade | 555, 1,300, 3,339 | 5.8 s |
| Kill of the leader | 0, 86, 568, 2,474 | 11.0 s |

Deploying took 0.3 s. The rest was code that had not been compiled, and each second of it costs another one and a half of catching up. Fetching keys was only a tenth to a fifth of the tasks' samples.

## Options

| Option | Outcome |
|---|---|
| Keep the classes at every clean switch | Not built. A connector may close a client that a static field holds, and the manual promises fresh statics. It would not help after a failure either. |
| Rewrite classes so that their initializers can run again | Not built. Constants would no longer fold, and codecs hold on to enums' values. |
| A longer-lived loader for the generated loops | Not built. They inline the pipeline's classes, so they are compiled again with those. |
| **Keep the classes if nothing could tell them from fresh ones** | Chosen. By itself it gave 781, 2,823 and 3,451 after a kill, at a load of 2.3M, and fresh output after 4.8 s. |
| Two more compiler threads | No gain for a join: 182, 51, 605, 1,920. |
| Warm a new JVM with a built-in pipeline | Not built. It would leave the wrong profiles, and can't compile the pipeline's own loops. |
| Replay captures on the new node | Not built. A replay has no inbox, shipper, recorder or flush. |
| **Run the whole pipeline on captured input, confined** | Chosen. With the scan below, a join gave 661, 1,590 and 2,557 at a load of 1.4M. |

A test of declared types alone would have refused lookup tables and every `StateField`. So `StaticValues` notes all that a class's statics reach as its initializer ends, and compares that once the tasks have stopped. `ReuseCheck` reads the
initializers, since one that loads a file must run again. Whatever can't be looked into counts as changed. The same test lets rehearsed classes go on into production.

A rehearsal costs about three cores for up to 10 s. On four busy two-core nodes, one before an upgrade made output 2.2 s old before the switch, which the benchmark's figure hid. So a busy node now needs three spare cores.
A pipeline that has just started looks busy too, and a test's input ended while its rescale waited. So it must have been busy for 12 s, at 200,000 events a second.

## The smaller parts

- **Scanning the newest layers.** An earlier trial found no gain, probably because compiling hid it. With kept code, a rescale gave 864, 2,064 and 2,184 at a load of 2.3M. With the scan it gave 1,239 and 2,103 at 1.4M. The loads differed, so its own gain is not known.
- **Deleting cached runs** held the disk cache's lock. Tasks waited up to 1.4 s for that lock, summed over two nodes. A file is now freed on another thread. This was not measured apart.
- **A silent leader** took 4.5 s to notice. Its next attempt now starts after 2.5 s. It needs two witnesses, so one cut link unseats nobody.
- **A new leader** made 16 requests in a row. Its first three groups of reads now overlap. Its attempt began after 1.04 s, and then after 0.79 s.

## Uneven machines

On 32 real machines with no fault, the first policy restarted a saturated pipeline four times in 195 s, and cost a fifth of its speed. The busiest of many noisy nodes is always well over the mean, and each new attempt's compiling made some node look slow again.
The simulation's nodes had no noise. Now the same node must stay saturated, for longer in a wider pipeline, and must be measurably slow. A move that gains nothing is not repeated. Heirs cost that pipeline another sixth,
by fetching runs that were soon merged away, so in a backlog they now wait until a run is a minute old. On eight machines, new heirs that began to fetch 15 s after a partition cut the rate from over 5M a second to 4.1M for 20 s. They now wait up to two minutes for the pipeline to catch up. Neither change has been timed.

## First trials on real nodes

Kafka's backlog was right while it lasted, but afterwards `status` said that no records had waited for 476 s. A source counts its backlog a moment before its events, so the early totals were too high for good.
An idle pipeline on starved cores did not shrink in 400 s. Any half-second pause restarted its five minutes, which is the likely cause. With that mended, it went from 8 tasks to 1 on time, with exact output.
An attempt that failed among paused nodes came back on all four. Fifty seconds after a purge, no node had a run that the store lacked.

## Results

[Another entry](figures-before-0.5.0.md#recovery) has three runs on a quiet machine. Before these changes, the same kind of machine gave 5.8 to 8.9 s for a kill, 8.5 to 23.2 for the leader's, 8.3 to 16.4 for a silence, 2.6 to 3.6 for an upgrade,
2.5 to 8.5 for a drain, 3.6 to 6.7 for a rescale and 6.8 to 11.2 for a join. The two versions were not run alternately, and the benchmark's store now keeps the logs.

Two things are not explained. One kill handled almost nothing for two seconds, in a run whose host was short of cores. And an upgrade of a parameter starts as slowly as one of the jar, though it should keep its code.

## Left to try

1. **Pipelines with a logger, Avro, Protobuf or lookups keep no code,** so they still lose two seconds. Judge the static caches of well-known libraries as harmless, and wait for lookups in flight.
2. **The work that is done again is now most of a kill.** An epoch holds 2 s of work, and under a long retention up to its freshness, so a kill just before a commit can miss 6 s. Halve `WORK_MILLIS`, and measure what that costs.
3. Write the last commit and `AttemptStarted` as one change. It would save about 0.1 s of stall, and upgrades would need care.
4. Have the leader's heir follow the manifest. Parsing it with cold code takes about 0.3 s, and its first sweep competes with catching up.
5. Keep a survivor's table across a rollback. Busy keys are all dirty by then, so it needs the last commit's pages to be kept as well.
6. A rehearsal uses neither the network nor the real state, so those paths are still cold on a new node.
7. A failure's next attempt leaves out a node that has just become fit to join, and another attempt takes it in half a second later. With small state, one attempt should do both.
8. `upgrade` tries each operator on captures for up to 15 s, one after another, so it took 33 s on a busy pipeline. Output does not pause meanwhile. Try them side by side.
