# Making ordinary Java replay

**Problem.** An engineer who calls `Instant.now()` should not learn during an incident that the operator does not replay.

## Rewriting

| Option | Verdict |
|---|---|
| Only an API | Libraries and habit go round it. It remains, for definitions that a test can't reload. |
| A Java agent | Needs a flag in every project's test JVM, and would change the JDK for the engine too |
| **A class loader that rewrites calls** | Chosen: nodes and replays already had a loader of their own |

- Computing stack maps needs every class that a method mentions, and fat jars lack their libraries' optional ones. No redirect changes
  the stack at a branch, so the compiler's maps are copied.
  Of 27,023 classes in 30 common jars, 971 were changed and none verified worse than before. Reading took 24 µs a class.
- `ThreadLocalRandom` is final, and code passes it on as a `Random`, so redirecting its methods would not do. Its name is replaced
  throughout the class, by one of the same length.
- The zone and locale are production's, not UTC. Pinning them would change the output of running pipelines, and of their old bundles.
  For that reason too, a log without a seed replays with `Math`'s own functions.
- The test kit first reloaded every pipeline that was nested in a test which formatted a string. It now follows only what the
  pipeline uses.

## Reporting

Following calls into libraries would report Jackson and every logger, since all of them can reach I/O. Only the organisation's own
packages are entered. Within them, one pass over each method tracks whether a value outlives the event or has an unstable order. That
keeps `Set.of(...).contains(x)` and a local `HashMap` quiet, which a list of forbidden calls could not. The three examples give no findings.

Findings do not stop a submission. Such code still runs exactly once, and 0.1.0 accepted it.

## Sampling

In the node's own JVM, a sample would share its heap and compiler, and could not be stopped. A process of its own costs 1.1 s of CPU
for a sample of four operators, mostly to start, or 1% of a core at one in two minutes. The turn is the node's, so the cost does not grow
with pipelines. Results are in the leader's memory: a manifest entry would survive failover, but would add writes for
something that the next sample usually finds again.

The first sampler did not load broadcast tables, and flagged a sound operator. It is now tested against every kind.

## Each kind of nondeterminism

`NondeterminismTest` records an operator for each habit, and replays it in a JVM with another zone, locale, charset, identity hash,
compiler and core count, and without Math's intrinsics.

| Source | Outcome | Operator, or test |
|---|---|---|
| `Set.of`, `Map.of` | Reported, and diverges. In records they are sorted. | `salted`, `sorted`, `collections` |
| Identity hashes | Reported, and diverges | `identity` |
| `HashMap` order | Identical: state is decoded sorted for each event | `collections` |
| Record hashes | Never stored or routed on | `collections`, whose key holds an enum |
| `Math` across CPUs, JDKs and tiers | Identical | `math`, `RedirectsTest` |
| NaN bits | Identical | `collections`, `CodecsTest` |
| Number and date text | Diverges | `localeData`, with other locale data standing in for another JDK's |
| Zone, locale, charset | Identical. Other zone rules are only named in a verdict, and have no test. | `zone`, `charset` |
| Exception text | Messages are identical; stack traces are reported, and diverge | `message`, `trace`; `DeterminismIT` throws 300,000 times |
| Clocks, random values, UUIDs | Identical; `nanoTime` and `SecureRandom` are reported, and diverge | `random`, `nanos`, `secure` |
| Instance fields, caches | Reported, and diverges | `field`, `captured` |
| Statics, thread-locals | Reported, and diverges | `statics`, `others` |
| Aliasing | Identical | `collections` changes a map after emitting and storing it |
| Threads, parallel streams, futures | Reported, and diverges | `threads`, `others` |
| Files, network, environment | Reported, and diverges | `environment`, `others` |
| Weak references, exhaustion | Reported | `others` |
| Reflection order; lambda names and `toString` | The first is reported; the second diverges | `others`, `defaultText` |
| The engine's expiry, timer ties and caches | Depend on the data alone | `StateModelTest`, `OperatorsReplayTest` |

## Bugs that other systems had

| Bug | Ruled out by |
|---|---|
| 1. A timed-out Kafka transaction loses output (Flink) | `KafkaIT.theSinkNeitherLosesNorDoublesWhenOvertakenRepeatedOrTimedOut` |
| 2. A restore during a commit reports success (Arroyo) | The same; `ShortCampaignIT`; the simulation's "output is published before it is said to be" |
| 3. An empty partition pins the watermark (Beam) | `IdlenessTest.emptyAndQuietPartitionsAndTasksWithNoneLetTheWatermarkPass` |
| 4. Busy time counts as idleness (Flink) | `IdlenessTest.aPartitionThatWaitsForItsTurnIsNotIdle` |
| 5. The watermark depends on which split idles first (Flink) | `WatermarksTest.theOrderOfFallingIdleMakesNoDifference` |
| 6. Timer bursts block barriers (Flink) | `EventTimeTest.aBarrierPassesThroughAStormOfTimersAndNoResultIsLostOrLate` |
| 7. State files' names collide (Flink) | `ObjectNamesTest` |
| 8. A restored job deletes its checkpoint's files (Flink) | The simulation's "the newest snapshot is whole" and "a listed capture is never torn" |
| 9. A late snapshot names collected files (Spark) | The simulation's "committed state is durable" |
| 10. A zombie overwrites its successor's checkpoint (Spark) | `ObjectNamesTest`; the simulation's "a fenced leader writes nothing" |
| 11. Aborted local writes survive a crash (Kafka Streams) | `StateFaultsTest.aDamagedDiskIsHarmless`; the harness's "old disk" fault |
| 12. Short checkpoints flood the store (Iceberg) | `StateFaultsTest.anIdleTaskHoldsNothingAndWritesNothing`, `RecordingTest.objectsStayLargeAndAWithdrawalFreesThem` |
| 13. One bad record causes a long outage (Arroyo) | `LifecycleIT.survivesBadInputACrashLoopUpgradesAStopAndARewind` |
| 14. One job's memory blocks the cluster (RisingWave) | `IsolationIT.aPipelineThatFillsTheHeapTakesNoNodeDown` |
| 15. Object hashes scatter equal keys (Beam) | `EventTimeTest.aJoinsSidesMeetByTheirKeysBytes` |
| 16. State is unreadable after an upgrade (Hudi) | `UpgradeTest`, `SamplesTest`, `CodecsTest.unsupportedTypesAreRefusedByField` |
| 17. Replay orders completions differently (Temporal) | `EffectsTest.everyTaskReplays`, `OperatorsReplayTest.everyTaskReplaysThroughRescales` |

## What a process shares

Four pipelines that ran in plain Java diverged or crashed, and one replay killed a node. Each had reached something that the JDK keeps
once for a process.

| Symptom | Cause | Now |
|---|---|---|
| One log line made `Instant.now()` diverge | The launcher's logging properties reached the pipeline's own copy of the logger, which read the clock on a node and not in a replay | Properties belong to the loader |
| `ServiceLoader` found nothing in a replay, or in a static initializer on a node | The context loader was set only around events, and after the definition was made | It is set around constructors, `define` and every static initializer |
| "No suitable driver" for the second pipeline, and for any second attempt | `DriverManager` looks for drivers once | Each loader's are loaded at its first call, and deregistered when it closes |
| `audit` killed a node with SIGSEGV | The replay drew the same UUID, and rewrote the native library that the node had mapped | Each loader has a temporary folder |

Moving the launcher's flags to a file would have cured the first case, and left every `-D` option of a node as a way to diverge.
Recording a node's properties would have put credentials in captures. So they are hidden, with a warning in the node's log.

The last case had a relative. That library drew its UUID in a static initializer, which runs in the first event that needs the class. In
a replay of a later epoch that is another event, whose own draws and clock reads then shift. Initializers now stand outside the event.
Logs say which rule they were made under.

## Samples that repeat side effects

The sampler trusted `check`, which does not enter libraries, and so appended a library's lines to a file twice.

| Option | Verdict |
|---|---|
| Sampling off by default | Safe, but nobody would learn of a divergence before an incident |
| `check` the whole jar | Jackson and every logger can reach a file, so nothing would be sampled |
| seccomp or Landlock | The sample reads its store on the thread that runs the code, and filters differ by kernel and architecture |
| **Refuse calls as they are made** | Chosen. A list of what is allowed, not of what is forbidden, so that an omission costs a sample and not a side effect |

Only the last was built.

## UUIDs

SplitMix64 can be run backwards: one published UUID left 64 candidates for the next, 100 times in 100. A UUID is now an AES block of
the event and the draw. Numbers stay on SplitMix64, which the JDK's own generators are no better than, but start from a block, or a
published `Math.random()` would give the key away. The test kit keeps the old values, so that approved output stays.
