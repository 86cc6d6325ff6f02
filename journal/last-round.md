# The last round

This page is the state of the round, which is for correctness alone. **This is landing 5, the last.** CI refused landing 4 for [a race in a test](bugs/node-stops-before-its-uploads.md), so its work lands with this one. Every tester and fixer is a model. [bugs/](bugs) has each fix, and
[faults/known](../faults/known) each open bug's case.

## Where it stands

- Of the 321 listed scripts, three are known still to show their bugs: `ignored-field-still-published` (B), `backup-of-a-running-store-cannot-run` and `one-keys-timers-hold-the-epoch` (C). The starred `capture-delays-records` [misses now and then](bugs/capture-delays-records.md).
- Every pass of testers found new bugs, to the end. Landing 5's first three found 20, of which 16 are in 0.3.0 too. Its testers of fixes found more than 30, about half of them caused by those fixes. Landing 4's found 43, and landing 3's about 109.
- There are 54 open cases, in the README's known issues: 32 of class A, 1 of B, 10 of C and 11 of D. Most are narrower forms of bugs that were mended.
- **Thirteen were caused by this round's fixes.** `late-cache-is-copied-without-its-lock`, `cache-in-a-static-final-map-is-torn` and [three of ties in a result](bugs/table-hides-a-results-tie.md) give wrong answers. `late-table-is-copied-for-each-record`, `timers-before-a-window-hold-the-epoch`, `logging-dry-run-sink-stops` and `upgrade-from-0.3.0-stops-a-moved-output` stall or stop.
  Landing 5's fixes added four that refuse or stop and lose nothing: `total-with-io-refuses-other-operators`, `unchanged-total-is-refused`, `second-fork-in-a-moved-folder-stops` and `repair-cannot-pass-an-outage-of-0.3.0`. Those fixes stay, since the bugs that they mend were worse.
- Nine fixes were undone, as each caused something as bad or worse: ed3461db, b1d4c39b, 553bb5df, d20b1399, 925a78a6, 38e2e4f2, most of 1d6b21aa, the memory of forks in 3b0fa417, and the scan of a sink's jar in 374def77. So was the search of static fields in 9e15e62a.
- **The fixes cost a quarter of parcel-eta's speed, and three quarters of order-ledger's,** as measured in landing 3. [Performance](earlier-figures.md#what-the-fixes-of-040-cost) has every run.
  On 3M events and shared cores, order-ledger took 60 s of CPU, 23 and 26 s in a build without the copies at forks, and 20 s on 0.3.0. With kernels on it took 92 s. Nothing was tuned.

| The open cases of class A | Which |
|---|---|
| A real attempt failed | `late-write-moves-the-group-back`, `step-of-its-own-makes-timers-depend-on-speed`, `digest-is-ignored-once-the-name-is-reused`, `forgotten-file-copied-back-is-read-twice`, `late-cache-is-copied-without-its-lock`, `cache-in-a-static-final-map-is-torn`, `step-changes-state-that-is-set-after-the-emit`, `tie-behind-a-table-is-cut`, `array-in-a-result-hides-a-tie`, `long-result-hides-a-tie`, `step-changes-state-through-a-list`, `overdue-timer-makes-windows-depend-on-speed`, `aborted-upload-behind-a-reader` |
| What is left of a bug that was mended | `large-part-is-shared`, `iterator-of-a-stream-is-shared`, `fork-cuts-a-view-from-its-collection`, `made-key-hides-dropped-lines`, `late-node-skips-a-file-whose-name-was-used-again`, `destroyed-copy-at-the-instant-of-its-rename`, `file-deleted-under-0.3.0-copied-back-is-read-twice`, `fast-broker-clock-doubles-an-epoch-of-0.3.0` |
| No fix is possible, as a second model agreed | `slow-s3-rename`, `restore-without-any-note-skips-deleted-input` |
| Found in landing 5, and no code was tried | `fast-broker-clock-repeats-compacted-records`, `late-node-repeats-an-epoch-whose-note-is-swept`, `half-written-epoch-hides-a-restore`, `fork-repeats-a-lost-fork-that-republished`, `find-takes-lost-history-for-a-gap`, `repair-does-not-pace-added-records-after-waking`, `replay-ignores-a-new-header`, `repair-leaves-a-row-that-repeats-a-false-header`, `added-record-in-time-order-takes-a-uuid` |

"Right" in the last table means that the script passed once after its fix, unless its journal file says more.

## Checks of landing 5

| Check | On | Result |
|---|---|---|
| The check of promises, seed 7351, with Kafka | 25716cfd | 19 of 20 held, and exercised 99 of the 147 promises. **`operators-history` on S3 broke `RECOVERS`**, and ran out of time in its last replays; its output was right. The tester showed from the record that the checker's reader took 204 s between two listings while commits went on. It was not run again. |
| Three testers: the core, clients, the operator's tools | 25716cfd | 4, 8 and 8 finds, in about 60, 40 and 55 minutes. Another took the clients' part for 30 minutes more. |
| Eight testers of the fixes: six for 20 to 30 minutes, one for 15 and the last for 7 | As batches landed | They had 7, 9, 7, 3, 2, 3, 2 and 1 finds. The cure of that last find had no tester. The redaction and the wrapped lookups of 59d317ff were only read, and their scripts run. |
| The changes to `KafkaIT`, `Kafka`, `Brokers` and `Commit` since 0.3.0, read by the tester of clients | 25716cfd | No limit, timing, workload, seed or assertion became less strict. |
| This landing's changes to tests, read by a tester | 813d5683 | `UpgradeTest` keeps its assertions. Surefire's logging of a folder that it can't delete removes an incidental alarm for writes that outlive a close. `StoppingTest` shows only that a node waits, and for how long. |
| The integration tests of `cli`, with each capture's upload delayed by 600 ms | f0a2ffbb | All 47 passed. The same delay showed a race in `UpgradeTest`. Stalls showed that a case of `RealRunTest` failed now and then for [a real bug](bugs/try-adds-records-before-an-empty-task-has-spoken.md). |
| `.ci/run`, on 17 shared cores | 813d5683 | **Failed.** In `ProtobufIT`, two new nodes never both showed, and their logs were deleted with the test's folder. The cause is not proved. Cases used to kill the ids of processes that had ended, and ids were reused every two minutes; that is mended. 8,029 starts of two nodes at once in one JVM, and 145 as processes, all formed a cluster. |
| `.ci/run`, on 23 shared cores | 739843ea | Passed in 24 minutes, with no skipped test. |
| `faults/kafka/run faults` | 53a61fc3, with three brokers; 59d317ff | Passed both times. |
| `faults/kafka/run sink` | 53d53955 | Passed, through 12 blows. |
| `faults/run --round N --no-trace`, rounds 1 and 2; 3 and 4 | 59d317ff; 53d53955 | Every promise held through 88 faults. |
| Lanes of the listed scripts, by fixers | Their branches | `inputs` 48 of 48; `time` 31 of 32, with the known `one-keys-timers-hold-the-epoch`; the scripts of `repair` and `try` 18 of 18. |

The whole check of promises, `faults/run pressure` and all 321 scripts were not run again after this landing's fixes, nor were costs measured. The checks that ran after this page was last changed are in the landing's closing note.

## Checks of landing 4

| Check | On | Result |
|---|---|---|
| The check of promises, seed 7351, with Kafka | 6cf0b458 | 18 of 20 held, on cores that the tester's own cases shared. **`operators-history` broke** `ANSWERS` and `RECOVERS`, and timed out before its output was checked. **`operators-partly-recorded` broke** `RECOVERS` and `FEW_GAPS`. To find the cause, each ran once more: the second held, and the first **broke `RECOVERS` again**, with 96 s, and had the right output. |
| The 147 promises, by that tester | 6cf0b458 | 143 were exercised, many in part. P10, P20, P123 and P126 were not. Known issues and its own finds broke 14. |
| Three testers for an hour: the core, clients, the operator's tools | 6cf0b458 | 5, 7 and 2 finds. The third lost 40 minutes to an outage, so another took its part for 35 minutes on adce61a1, and found 4. They also took the fixes that landing 3 had left untested. |
| Six testers of the fixes: four for 20 to 30 minutes, and the last two for under 15 | As batches landed | 5, 2, 8, 5, 2 and 3 bugs. Every fix had one, though 48f48c6e and 793ecfd8 were only read and their scripts run. |
| Changed tests, read by those testers | Up to 3576ea03 | `TornIT`, Kafka's `Pipelines` and `ForeignFieldsTest` are as strict as they were. `ForkedPartsTest` lost an assertion, on a table that is loaded late, along with that part of the fix; it is now an open case. |
| The README's commands in a fresh clone, and parcel-eta from the release archive | adce61a1 | All worked, with checked output and an identical audit. |
| 0.3.0 killed under load on a directory and on S3, and 0.2.0 on a directory | adce61a1 | Output was right, and audits and old bundles were identical. Two of the finds above came of it. |
| `.ci/run`, on 18 shared cores | adce61a1 | Passed, in 32 minutes. All 23 cases showed their bugs. |
| The check of promises, seed 48306, with Kafka | 48f48c6e | All 20 held. |
| The same, seed 71219 | 48f48c6e | 19 of 20 held. **`operators-history` on S3 broke `RECOVERS`**, with 135 s, and ran out of time. |
| `faults/run pressure` | 48f48c6e | All nine scenarios passed. |
| `faults/run --round N --no-trace`, rounds 1 to 12, on 7 cores each | 8c0f4968 | Every promise held through 264 faults. Of 10,548 epochs, 10,531 were listed, and all 10,067 captures that were audited before they expired were identical. |
| Flink, on the same 45M scans | aff82e8e | Reprise was 2.17, 2.49 and 3.47 times as fast, on a busy machine. |
| The 321 listed scripts | aff82e8e | 320 were right; the other is `one-keys-timers-hold-the-epoch`. |
| `duplicates`, since landing 3 | 925a78a6 | It found 13 pairs. Those that it listed are in tests and cases, and were left. |
| `faults/run`, rounds 13 to 23 and the one under strace; `faults/kafka/run faults` | aff82e8e; 925a78a6 | Every promise held. |
| `.ci/run` | 25716cfd | It passed here, and **failed in CI**, in `ForkTest`. |

## Checks of landing 3

| Check | On | Result |
|---|---|---|
| The check of promises, seeds 5527 and 6148 | 4984de7c | 19 of 20 held; **`operators` broke `FEW_GAPS`**, probably by [a bug since mended](bugs/one-log-an-epoch-behind-slow-commits.md). With the even seed, four scenarios of operators held, and the rest were not run. The stall of landing 2 did not recur. |
| The same, seed 7364, with Kafka | d623b9bf | 19 of 20 held. **`endings` broke**, on [a `wait` that gave up](bugs/wait-begun-in-a-restart-gives-up.md), since mended. No record was lost or doubled. |
| The same, seed 5193 | d623b9bf | `pressure`, `backlog`, `objects`, `files`, `faults` and `endings` held. **`operators` broke `RECOVERS`**, with 76 s; the tester saw commits every 2 s, and its own reader 84 s behind. The other 13, and runs of 240 s, were not run. About 45 promises were not exercised. |
| Three testers for about an hour, in each part: the core, clients, the operator's tools | 4984de7c; d623b9bf | 7, about 13, and 11 bugs; then 6, 9 and 8 |
| Testers of the fixes, 20 to 30 minutes each | As batches landed | 6, 5, 5, 5, 7 and 0 bugs; then 7, 5, 5, 5 and 5 |
| Changed tests, read by those testers | Up to c1fb63fa | `NotesFuzzTest`, `UntriedUpgradeTest` and `HeapGuardTest` had come to cover less, and each got a test for what it lacked. The simulation's folder makes a rename and its note one step. No other was weakened. |
| `kafka-load` and `own-connector-load` | 4984de7c; d623b9bf | Both passed twice, through 33 and 20 faults, and then 24 and 11. |
| 0.2.0 and 0.3.0 killed under load, and carried on | d623b9bf | On a directory, on S3 and with Kafka, once each: output was exact, audits were identical, and old bundles and kept tests worked. |
| The generator, with fresh seeds | 873f6b18 | No difference in 200 pipelines, nor in 100 each of `repair`, `crash` and `tools` |
| The lanes Backups, Inputs, Values and Publishing | d9e2f945 | 129 of 130 right. `lost-marker-with-a-fast-clock-doubles` gave no verdict, for want of libfaketime. |
| `faults/run --rounds 2 --side-by-side 1 --no-trace` | d9e2f945 | Every promise held through 44 faults, and all 1,443 listed captures were identical. |
| The same | c1fb63fa | Every promise held through 44 faults, and all 1,547 listed captures were identical. |
| `ISOLATED`, which broke in landing 2 | ec224e97 | It was [a race in the harness](bugs/harness-misses-a-move-before-the-fault.md). Two testers checked the change. |
| `.ci/run`, on 16 shared cores | ebcf65c8 | **Failed** on one test of `KafkaIT`, whose producer kept old metadata. d1d7276b mends that. |
| `.ci/run`, on 16 shared cores | 36c9d425 | **Failed,** as [one case](bugs/step-of-its-own-makes-timers-depend-on-speed.md) no longer showed its bug. Its Maven build, run apart, **failed** only [`RedirectsTest`](bugs/hot-exception-fails-a-test.md). c1fb63fa mends both. |
| `ChangedSpreadingTest`, which failed once in the first part | d623b9bf | 24 of 24 passed under load. A second build in the same checkout [gives the same failure](bugs/replay-fails-during-a-rebuild.md). |
| The release archive, the demo and `reprise new` | a842c9e9 | All worked. |
| `.ci/run`, unpinned | 6cf0b458 | Passed in 18 minutes. Of 30 cases, one that is marked as a race did not show its bug. |
| The lanes of starred scripts, Time and State | 6cf0b458 | 130 of 132 right. **The starred `capture-delays-records` missed,** and `one-keys-timers-hold-the-epoch` is open. |
| The lanes Verdicts, Leaks and Commands | 6cf0b458 | The runner counted 101 of 101 right, though `ignored-field-still-published` is open. |
| `faults/kafka/run faults` | 6cf0b458 | Passed, with 24 attempts, and 3 gaps in 166 epochs. |

Landing 3 was made in two parts, since the machine of the first was shut down. The first ends at d623b9bf, and its results come from notes.

**Not run then:** the whole of `faults/run`, `faults/run pressure`, the other sets of scripts, Flink, and the check of promises on the mended code.

## Checks of landing 2

| Check | On | Result |
|---|---|---|
| The check of promises, seed 7321 | eec6f101 | 12 scenarios held, and **7 broke**. Five of operators broke `CLOCK_TIMERS`, since mended. `endings` broke on `stop`, since mended. `pressure` had a gap after a `SIGTERM` whose 20 s ran out. On overloaded cores, three broke `RECOVERS` and two `FEW_GAPS`. `operators-kafka` was cut off. |
| Its `operators-partly-recorded`, seed 7321 | eec6f101; 6f571caa | **It may have stalled:** nothing committed for eight minutes, and the record was deleted unread. On the later commit it held on 8 cores. On 2 cores it broke only `RECOVERS`, with 77 s. |
| The same check, seed 8846 | eec6f101 | `history`, `restored` and `files` held. The other 17 were not run. |
| Three testers for about an hour: the core, clients, the operator's tools | eec6f101 | 13, 13 and 12 new bugs. They also took most of the fixes that landing 1 had left untested. |
| `kafka-load`, at half its rate, and `own-connector-load` | eec6f101 | Both passed, through 37 and 21 faults. |
| The generator, with fresh seeds | eec6f101 | 40 of `tools`, 30 of `repair`, 20 of `crash` and 71 mixed. Two failed, on `repair-fails-if-the-input-ends-meanwhile`, since mended. |
| Four testers of the fixes, about half an hour each | As batches landed | 5, 8, 7 and 13 bugs |
| Changed tests, read by those four | Up to 6ef4e0f7 | None weakened, but for one of `EachCheckTest`, which is slightly narrower: it now has only a made-up old chain. |
| `.ci/run`, on 16 cores | f3634742 | All 24 cases showed their bugs. **Failed:** `QuietSpellTest`, about one run in two. It had found a bug, that a source's causes with no events logged no clock, which eb09fe3e mends. |
| The modules that this failure had skipped | 0ea4fee5 | All passed. `FormatsIT` failed once, in a quick build that had not fetched its libraries. |
| The cases of inputs | About 0da49805 | 22 of 22 right |
| `faults/run`, by fixers on three cores each | Several | Two short runs on a directory held every promise. Four longer ones were cut off by their time limits; one of those **broke `RECOVERS`**, and one `REPLAYS` as its audit was killed. Most ran after their change had landed. |
| 427 earlier scripts, the first landing's finds among them | 9dabbd38 | 420 right. Four of the five that showed their bugs were mended later, and are right on 37c2f934; the fifth is open. `kept-test-does-not-compile` and **the starred `brake-holds-records` gave no verdict**, and the latter none again on 37c2f934: "the pipeline got the room first". |
| `.ci/run`, unpinned | bfc42974; 37c2f934 | **Failed** at first, as a helper of the known cases was marked executable. It then passed in 23 minutes, beside a fault run, with all 20 cases as expected. Only this page has changed since. |
| `faults/run --rounds 2 --side-by-side 1 --no-trace`, on 8 cores that CI also used | 37c2f934 | **Broke `ISOLATED`** once, on S3. Every other promise held through 44 faults, and all 1,754 listed captures were identical. The balancer began to move the bystander 1.6 s before the kill, apparently onto the node that was killed, so the harness may have misjudged. That is not confirmed, and the run was not repeated. |
| `faults/run pressure throttled` and `full_directory` | 37c2f934 | Both passed. |
| The check of promises, seed 9013: `files` and `endings` | 37c2f934 | Both held. |
| `capture-delays-records`, on quiet cores | 37c2f934 | Right: 4.8 s, against 3.1 s without capture |

**Not run:** the whole of `faults/run`, the other scenarios of `faults/run pressure`, `faults/kafka/run`, the rest of the check of promises on the final code, and any benchmark. No cost of a fix has been measured.

## Checks of landing 1

| Check | On | Result |
|---|---|---|
| The check of promises, seed 7301 | 1ac53281 | 15 of 19 scenarios held. `commands`, `pressure` and `endings` broke on known bugs. `operators` had three gaps after two kills, on saturated cores, and was not repeated. |
| The same, seed 8412, with four new scenarios | 1ac53281 | 12 of 15 held. `commands` and `history` broke on known bugs, and `restored` on a fault of the checker. About 35 promises were not exercised. |
| Its `files`, `objects`, `backlog` and `endings`, seed 1 | Earlier commits of this landing | The first three held. `endings` broke on `stop`, which is still open, and on a fork, since mended. |
| Three testers for about an hour: the core, clients, the operator's tools | 1ac53281 | 10, 17 and 14 new bugs |
| Six testers of the fixes, about half an hour each | As batches landed | 13, 7, 15, 13, 12 and 6 bugs. **Over 40 were caused by the fixes.** Of those, `sibling-in-a-shared-folder-bars-a-fork` is still open. |
| Changed tests, read by two of those testers | Up to 2a61e798 | None weakened. Several had demanded a bug. |
| The whole of `.ci/run`, on 16 cores, going on past failures | 7af1838f | 16 minutes. **Failed:** five tests of `cluster` on a null schema, and two modules over their size. Both were mended. |
| `mvn -Dquick verify`, on 10 cores | About 2a61e798 | **Failed:** a new test of upgrades, and two cycles of packages. All were mended. |
| `.ci/run`, unpinned, with no locale set | 34956495 | All 89 cases showed their bugs. **Failed:** `ConsoleIT.aKeysStateIsShown`, whose key has an `é`. Integration tests had no locale of their own, and now have one. |
| `faults/run --rounds 2 --no-trace`, on 8 cores | 3fe409bd | Every promise held: 44 faults, 1,571 of 1,576 epochs listed, all identical. |
| A short round on S3 | Before 9cb72dfa | **Broke `FEW_GAPS`**, through the new abort of uploads. It passed after that mend. |
| `faults/run pressure throttled` | Before 4326b7b4; on it | **Missed**, 5.1 s against 4, on three cores that were also compiling, with no cause found. It passed on 4326b7b4 on 11 cores, with 3.1 s. |
| `faults/run pressure full_directory full_s3`, at a lower rate | About 2422cd71 | Passed |
| Nine starred scripts that stage races, twice more | 4326b7b4 | 18 of 18 right |
| The lane of kernels, with kernels on | 35956362 | 6 of 6 right |
| The generator | 6f415f77; about 728c5d87 | No difference in 200 pipelines. 33 seeds of `tools` and 45 of `crash` passed. Of 20 of `repair`, one showed a bug that is now mended, and four mixed two modes. |
| `./reprise demo` | About 2a61e798 | Ran, through its killed node and its kept test |
| 0.3.0 killed under load, and carried on | Several commits | Exactly once with identical audits, on a directory and on S3. A Kafka output carried on. Its bundles and 12 kept tests passed. Its calendar captures did not, until 33d61c28. |

The final `.ci/run` of that landing failed once on `KafkaIT.theGroupIsGivenAJobsLastCommit`, and passed as it landed. [The cause](bugs/interrupt-cuts-the-last-commit-short.md) is mended.

**Not run then:** the whole of `faults/run`, six scenarios of `pressure`, `faults/kafka/run`, the check of promises on the mended code, and any benchmark. No cost of a fix has been measured.

## What falls short of the round's rules

- b1d4c39b, 8965072a and fe1118e8 changed a format or a query before `faults/run` had run on them, and so did landing 4's fdaf8fbd, 84fb0abe, d3607e77 and ce4a08e1. It ran afterwards.
- A tester rejected the argument that `aborted-upload-behind-a-reader` can't be mended: a receipt would do, at the cost of false stops. Landing 5 built it, and it stopped the output after 10 of 22 plain kills.
  Another agreed that an envelope under no usual name is no bug, but noted that Stripe's `data.object` could be caught.
- Nine wrong answers that landing 5 found had no real attempt. The table above names them.
- Landing 5's changes of format and protocol reached its main branch before `faults/run` had run on them, and only four rounds ran afterwards.
- Some of landing 5's tests were written with their fixes, and seen to fail with the fixes taken out. `repair-keeps-wrong-watermark`'s script passes only with a longer last wait, which a second tester checked.
- Limits of landing 5's fixes that have no case are in their journal files, such as a total that can't be tried, and captures of 0.3.0 that keep an added record's old random values.
- 84fb0abe has a price. If no node tells a restored store, and its outputs stay quiet past the retention, a new `--out` is accepted where it was rightly refused.
- `WakingBehindAStepTest` and one case of `RealRunTest` do not stage their races, and so catch their bugs only in some runs.
- **Many tests of landing 1 were not seen to fail first,** and some of later landings. Their journal files say so.
- These limits have no case: a record that comes before its task hears of a future watermark; a late node after the epochs around a restore have expired; a small object with a memo that is not `transient`, at a fork; and defaults on Kotlin's `@JvmRecord`.
- `brake-holds-records`, which is starred, was right once, and often can't set itself up. A stricter form of it is right here, and wrong on 0.3.0.
- Most scripts that stage a race ran once or twice, and not three times.

## Leads

- One `try` made eight results of an outer join's timers late, on one saved store. A repair across a renamed input withdrew all the old input's lines, once. Two runs of a fuzzer of repairs differed from a real run, on both builds.
- A binary value of 13 MB in an envelope failed the limit of 16 MiB, which is measured after Base64. With S3 frozen, a node takes 29 s to stop.
- A restart starts the grace of idle partitions afresh.
- Watermarks may starve while barriers wait for equal S3 objects one after another. A task was busy all the time after 4,000 objects were put back.
- `try --set` with an unused parameter says "diverged" on captures of 0.3.0 that have timers behind a join. Those logs also have no clock for a partition that falls idle.
- `keep` refused four of 53 random pipelines. `repair --stop` can run its whole range again. Long idle spells may reach a trial's refusal after 20 passes.
- A Kotlin `object` that inherits a mutable collection may be shared across keys. fastjson's `naming` and `deserializeUsing`, and `@Serializable(with)` on a type's use, may be ignored.
- A late node that joins while a cleaner deletes fast may stop a restored pipeline for nothing. Only one node is asked for a calendar's zone.
- On S3, an equal object beside a file that waits may make that file's deletion pass for a rename. With only a waiting file, an empty mount point and a rescale reported it as deleted, once.
- A cache that is locked from outside its class is shared or copied at a fork by timing. The search of constants stops after 300 objects, in an order that may differ between JVMs.
- A later branch's copy loses a `ByteBuffer`'s mark. A `filter` that changes an emitted object altered what its `process` stored, once.
- A cancelled pipeline's last sweep came an hour late in the simulation. Under overload, one kill cost four gaps. `try --code` once reported a difference of state at the first upgrade of a pipeline of 0.2.0.

## Each bug

| Lane | Class | Script | State |
|---|---|---|---|
| Kernels | A starred | `kernels/new-key-corrupts-batch.sh` | right: [journal](bugs/new-key-corrupts-batch.md) |
| Kernels | A starred | `kernels/new-key-crashes-node.sh` | right: [journal](bugs/new-key-corrupts-batch.md) |
| Kernels | A starred | `kernels/kernel-skips-a-guard.sh` | right: [journal](bugs/new-key-corrupts-batch.md) |
| Kernels | A starred | `kernels/nullable-key-corrupts-rows.sh` | right: [journal](bugs/nullable-key-corrupts-rows.md) |
| Kernels | C | `kernels/wide-record-overflows-translator.sh` | right: [journal](bugs/wide-record-overflows-translator.md) |
| Kernels | C | `kernels/shared-types-stall-translator.sh` | right: [journal](bugs/wide-record-overflows-translator.md) |
| Publishing | A starred | `known/store-mount-drops.sh` | right: [journal](bugs/store-mount-drops.md) |
| Publishing | A starred | `promises/s3-server-crash-loses-file.sh` | right: [journal](bugs/s3-server-crash-loses-file.md) |
| Publishing | A starred | `known/s3-abort-loses-file.sh` | right: [journal](bugs/s3-server-crash-loses-file.md) |
| Publishing | A starred | `promises/dropped-mount-gets-files.sh` | right: [journal](bugs/dropped-mount-gets-files.md) |
| Publishing | A starred | `restores/bare-mount-point-gets-first-files.sh` | right: [journal](bugs/dropped-mount-gets-files.md) |
| Publishing | A starred | `restores/bare-mount-point-after-old-release.sh` | right: [journal](bugs/dropped-mount-gets-files.md) |
| Publishing | B starred | `guards/output-link-deletes-elsewhere.sh` | right: [journal](bugs/output-link-deletes-elsewhere.md) |
| Publishing | A starred | `connectors/kafka-key-order-across-routes.sh` | right: [journal](bugs/kafka-key-order-across-routes.md) |
| Publishing | A starred | `brokers/at-least-once-overtakes-waiting-epochs.sh` | right: [journal](bugs/at-least-once-overtakes-waiting-epochs.md) |
| Publishing | A starred | `brokers/fork-overtakes-waiting-epochs.sh` | right: [journal](bugs/at-least-once-overtakes-waiting-epochs.md) |
| Publishing | A starred | `brokers/refused-record-floods-the-topic.sh` | right: [journal](bugs/refused-record-floods-the-topic.md) |
| Publishing | A | `clients/sink-failure-is-caught-by-the-code.sh` | right: [journal](bugs/sink-failure-is-caught-by-the-code.md) |
| Publishing | A | `clients/kafka-failure-blames-a-good-record.sh` | right: [journal](bugs/sink-failure-is-caught-by-the-code.md) |
| Publishing | A | `clients/sink-takes-the-events-random-values.sh` | right: [journal](bugs/sink-failure-is-caught-by-the-code.md) |
| Publishing | A | `clients/redirect-to-a-folder-drops-tombstones.sh` | right: [journal](bugs/redirect-to-a-folder-drops-tombstones.md) |
| Publishing | A | `clients/lost-marker-with-a-fast-clock-doubles.sh` | right: [journal](bugs/lost-marker-with-a-fast-clock-doubles.md) |
| Publishing | A | `services/late-call-empties-overwritten-output.sh` | right: [journal](bugs/late-call-empties-overwritten-output.md) |
| Publishing | A | `services/empty-listing-page-loses-files.sh` | right: [journal](bugs/empty-listing-page-loses-files.md) |
| Publishing | A | `known/edited-output-tears-capture.sh` | right: [journal](bugs/edited-output-tears-capture.md) |
| Publishing | A | `protocol/renamed-folder-sweeps-namesake.sh` | right: [journal](bugs/renamed-folder-sweeps-namesake.md) |
| Publishing | C | `protocol/full-folder-never-recovers.sh` | right: [journal](bugs/full-folder-never-recovers.md) |
| Publishing | C | `protocol/sink-error-leaks-jars.sh` | right, with no file that names it |
| Publishing | C | `protocol/redirect-hangs-on-blocked-sink.sh` | right: [journal](bugs/redirect-hangs-on-blocked-sink.md) |
| Publishing | C | `services/at-least-once-is-no-way-out.sh` | right: [journal](bugs/redirect-hangs-on-blocked-sink.md) |
| Publishing | C | `kernels/long-decimal-blocks-avro-output.sh` | right: [journal](bugs/long-decimal-blocks-avro-output.md) |
| Publishing | C | `brokers/produce-quota-aborts-every-transaction.sh` | right: [journal](bugs/produce-quota-aborts-every-transaction.md) |
| Publishing | C | `brokers/fetch-quota-stops-the-output.sh` | mended or narrowed in landing 3: [journal](bugs/fetch-quota-stops-the-output.md) |
| Publishing | C | `protocol/stalled-folder-stops-neighbour.sh` | right: [journal](bugs/stalled-folder-stops-neighbour.md) |
| Publishing | C | `services/five-parts-at-once-hang.sh` | right: [journal](bugs/stalled-folder-stops-neighbour.md) |
| Publishing | C | `services/only-first-address-is-tried.sh` | right: [journal](bugs/only-first-address-is-tried.md) |
| Backups | A starred | `admin/node-on-a-backup-joins-production.sh` | right: [journal](bugs/node-on-a-backup-joins-production.md) |
| Backups | A starred | `admin/command-on-a-backup-hits-production.sh` | right: [journal](bugs/node-on-a-backup-joins-production.md) |
| Backups | A starred | `core/old-cache-gives-wrong-state.sh` | right: [journal](bugs/old-cache-gives-wrong-state.md) |
| Backups | A starred | `core/new-store-gets-old-state.sh` | right: [journal](bugs/old-cache-gives-wrong-state.md) |
| Backups | A starred | `protocol/quiet-restore-goes-unnoticed.sh` | right: [journal](bugs/quiet-restore-goes-unnoticed.md) |
| Backups | A starred | `known/own-sink-after-restore.sh` | right: [journal](bugs/quiet-restore-goes-unnoticed.md) |
| Backups | A starred | `admin/restore-misses-what-a-fork-published.sh` | right: [journal](bugs/quiet-restore-goes-unnoticed.md) |
| Backups | A starred | `admin/restore-overwrites-renamed-output.sh` | right: [journal](bugs/quiet-restore-goes-unnoticed.md) |
| Backups | A starred | `admin/restore-passes-marks-of-old-release.sh` | right: [journal](bugs/quiet-restore-goes-unnoticed.md) |
| Backups | A starred | `brokers/restore-repeats-in-kafka.sh` | right: [journal](bugs/quiet-restore-goes-unnoticed.md) |
| Backups | A | `restores/leader-lives-through-a-restore.sh` | right: [journal](bugs/leader-lives-through-a-restore.md) |
| Backups | A | `restores/restore-skips-deleted-input.sh` | right: [journal](bugs/restore-skips-deleted-input.md), and [a relative](bugs/restore-skips-deleted-input.md) was mended or narrowed in landing 3 |
| Backups | A | `restores/repair-from-before-a-restore-is-taken.sh` | right: [journal](bugs/repair-from-before-a-restore-is-taken.md) |
| Backups | A | `restores/old-release-deletes-unshown-files.sh` | right: [journal](bugs/node-on-a-backup-joins-production.md) |
| Backups | A | `restores/refused-node-locks-out-old-release.sh` | right: [journal](bugs/node-on-a-backup-joins-production.md) |
| Backups | C | `admin/backup-of-a-running-store-cannot-run.sh` | open: case `backup-of-a-running-store-cannot-run.sh` |
| Backups | C | `restores/backup-across-elections-never-runs.sh` | right: [journal](bugs/backup-across-elections-never-runs.md) |
| Backups | C | `admin/output-beside-spread-store-blocks-it.sh` | right: [journal](bugs/output-beside-spread-store-blocks-it.md) |
| Backups | C | `admin/longer-list-of-servers-starts-empty.sh` | right: [journal](bugs/output-beside-spread-store-blocks-it.md) |
| Backups | D | `admin/moved-cluster-folder-starts-empty.sh` | right: [journal](bugs/moved-cluster-folder-starts-empty.md) |
| Inputs | A starred | `connectors/renamed-file-doubles.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Inputs | A starred | `connectors/deleted-with-unread-lines.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Inputs | A starred | `connectors/rotated-away-loses-tail.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Inputs | A starred | `promises/renamed-back-stays-stuck.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Inputs | A starred | `connectors/equal-files-look-renamed.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Inputs | A starred | `connectors/restart-without-mount-doubles.sh` | right: [journal](bugs/restart-without-mount-doubles.md) |
| Inputs | A starred | `connectors/forgets-before-500-files.sh` | right: [journal](bugs/restart-without-mount-doubles.md) |
| Inputs | A starred | `known/old-files-return.sh` | right: [journal](bugs/restart-without-mount-doubles.md) |
| Inputs | A starred | `services/open-transaction-cuts-bounded-input.sh` | right: [journal](bugs/open-transaction-cuts-bounded-input.md) |
| Inputs | A starred | `services/start-time-reads-earlier-records.sh` | right: [journal](bugs/open-transaction-cuts-bounded-input.md) |
| Inputs | A starred | `protocol/last-commit-never-reaches-group.sh` | right: [journal](bugs/failure-at-the-end-leaves-the-group-behind.md), and [a relative](bugs/failure-at-the-end-leaves-the-group-behind.md) was mended or narrowed in landing 3 |
| Inputs | A starred | `connectors/cut-zstd-finishes.sh` | right: [journal](bugs/cut-zstd-finishes.md) |
| Inputs | A starred | `connectors/mended-file-loses-its-end.sh` | right: [journal](bugs/cut-zstd-finishes.md) |
| Inputs | A starred | `connectors/s3-last-line-never-read.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Inputs | A starred | `guards/latin-1-folder-is-skipped.sh` | right: [journal](bugs/cut-zstd-finishes.md) |
| Inputs | A starred | `connectors/double-star-skips-top-files.sh` | right: [journal](bugs/cut-zstd-finishes.md) |
| Inputs | A starred | `clients/csv-stray-quote-hides-the-rest.sh` | right: [journal](bugs/cut-zstd-finishes.md) |
| Inputs | A | `clients/deposed-broker-closes-windows.sh` | right: [journal](bugs/open-transaction-cuts-bounded-input.md) |
| Inputs | A | `clients/fork-overwrites-the-group.sh` | right: [journal](bugs/first-epoch-skips-deleted-files.md) |
| Inputs | A | `clients/start-group-ignores-pending-offsets.sh` | right: [journal](bugs/open-transaction-cuts-bounded-input.md) |
| Inputs | A | `known/slow-copy-doubles.sh` | right: [journal](bugs/restart-without-mount-doubles.md) |
| Inputs | A | `known/reused-name-skips-lines.sh` | right: [journal](bugs/restart-without-mount-doubles.md) |
| Inputs | A | `connectors/first-epoch-skips-deleted-files.sh` | right: [journal](bugs/first-epoch-skips-deleted-files.md) |
| Inputs | A | `protocol/first-epoch-skips-deleted-input.sh` | right: [journal](bugs/first-epoch-skips-deleted-files.md) |
| Inputs | A | `admin/step-back-skips-file-read-by-old-release.sh` | right: [journal](bugs/first-epoch-skips-deleted-files.md) |
| Inputs | A | `release/damaged-gzip-is-published.sh` | right: [journal](bugs/cut-zstd-finishes.md) |
| Inputs | A | `connectors/link-to-sibling-doubles.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Inputs | A | `guards/input-link-reads-the-secret.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | A | `services/unclean-election-before-first-record.sh` | right: [journal](bugs/open-transaction-cuts-bounded-input.md) |
| Inputs | A | `services/compacted-topic-looks-truncated.sh` | right: [journal](bugs/open-transaction-cuts-bounded-input.md) |
| Inputs | A | `services/deposed-leader-is-believed.sh` | right: [journal](bugs/open-transaction-cuts-bounded-input.md) |
| Inputs | C | `connectors/many-compressed-files.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | C | `stress/archive-of-compressed-files.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | C | `connectors/growing-gzip-never-ends.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | C | `release/long-line-in-gzip-has-no-way-past.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | C | `known/oversized-record-has-no-way-past.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | C | `connectors/files-option-keeps-stray-file.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | C | `connectors/hidden-link-stops-input.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | C | `guards/latin-1-file-name-stops-input.sh` | right: [journal](bugs/cut-zstd-finishes.md) |
| Inputs | C | `services/doubled-slash-in-a-key.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | C | `connectors/long-fetch-wait-never-idle.sh` | right: [journal](bugs/open-transaction-cuts-bounded-input.md) |
| Inputs | C | `connectors/following-nothing-is-silent.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | C | `connectors/offline-partition-is-silent.sh` | right: [journal](bugs/open-transaction-cuts-bounded-input.md) |
| Inputs | C | `clients/passed-over-messages-hold-windows.sh` | right: [journal](bugs/quiet-partition-starves-a-busy-one.md) |
| Inputs | C | `clients/bounded-source-with-a-gone-partition.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | C | `core/ended-source-sleeps-through-barrier.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | D | `admin/corrected-input-demands-old-files.sh` | right: [journal](bugs/many-compressed-files.md) |
| Inputs | D | `clients/request-timeout-is-refused.sh` | right: [journal](bugs/open-transaction-cuts-bounded-input.md) |
| Time | C starred | `operators/restart-deadlocks-on-a-backlog.sh` | right: [journal](bugs/restart-deadlocks-on-a-backlog.md) |
| Time | C starred | `protocol/first-batches-deadlock.sh` | right: [journal](bugs/restart-deadlocks-on-a-backlog.md) |
| Time | C starred | `operators/table-from-same-input-hangs.sh` | right: [journal](bugs/restart-deadlocks-on-a-backlog.md) |
| Time | A starred | `operators/timers-missed-after-idle.sh` | right: [journal](bugs/timers-missed-after-idle.md) |
| Time | A starred | `operators/idle-operator-loses-its-windows.sh` | right: [journal](bugs/timers-missed-after-idle.md) |
| Time | A starred | `operators/slow-task-stays-idle.sh` | right: [journal](bugs/timers-missed-after-idle.md) |
| Time | A starred | `operators/slow-consumer-ends-the-grace.sh` | right: [journal](bugs/timers-missed-after-idle.md) |
| Time | A starred | `load/timers-missed-after-restart.sh` | right: [journal](bugs/restart-deadlocks-on-a-backlog.md) |
| Time | A starred | `timers/slow-listing-outlasts-the-grace.sh` | right: [journal](bugs/timers-missed-after-idle.md) |
| Time | A starred | `operators/timers-see-the-end-early.sh` | right: [journal](bugs/timers-see-the-end-early.md) |
| Time | A starred | `operators/expiry-runs-time-on-at-the-end.sh` | right: [journal](bugs/timers-see-the-end-early.md) |
| Time | A starred | `operators/clock-timer-finds-state-expired.sh` | right: [journal](bugs/end-of-input-drops-a-clock-timer.md) |
| Time | A starred | `operators/clock-timers-late-at-the-end.sh` | right: [journal](bugs/end-of-input-drops-a-clock-timer.md) |
| Time | A starred | `known/clock-timers-dropped.sh` | right: [journal](bugs/end-of-input-drops-a-clock-timer.md) |
| Time | A starred | `load/restart-shows-timers-the-end-early.sh` | right: [journal](bugs/timers-see-the-end-early.md) |
| Time | A starred | `load/table-shows-timers-the-end-early.sh` | right: [journal](bugs/timers-see-the-end-early.md) |
| Time | A starred | `load/end-of-input-drops-a-clock-timer.sh` | right: [journal](bugs/end-of-input-drops-a-clock-timer.md) |
| Time | A starred | `load/record-overtakes-due-clock-timer.sh` | right: [journal](bugs/end-of-input-drops-a-clock-timer.md) |
| Time | A starred | `load/clock-stands-still-in-a-batch.sh` | right: [journal](bugs/clock-stands-still-in-a-batch.md) |
| Time | A starred | `timers/early-clock-timer-falls-in-1970.sh` | right: [journal](bugs/end-of-input-drops-a-clock-timer.md) |
| Time | A starred | `timers/early-clock-timer-loses-its-state.sh` | right: [journal](bugs/end-of-input-drops-a-clock-timer.md) |
| Time | A | `operators/record-overtakes-due-timers.sh` | right: [journal](bugs/record-overtakes-due-timers.md) |
| Time | A | `known/watermark-depends-on-speed.sh` | right: [journal](bugs/watermark-depends-on-speed.md) |
| Time | A | `operators/double-sums-depend-on-speed.sh` | right: [journal](bugs/double-sums-depend-on-speed.md) |
| Time | A | `operators/spreading-swallows-late-records.sh` | right: [journal](bugs/spreading-swallows-late-records.md) |
| Time | A | `operators/spreading-cannot-read-a-table.sh` | right: [journal](bugs/spreading-swallows-late-records.md) |
| Time | A | `known/near-future-record.sh` | right: [journal](bugs/near-future-record.md) |
| Time | A | `timers/own-timer-overtakes-earlier-timer.sh` | right: [journal](bugs/own-timer-overtakes-earlier-timer.md) |
| Time | A | `operators/calendar-before-1970.sh` | right: [journal](bugs/calendar-before-1970.md) |
| Time | C | `operators/bounded-input-waits-for-a-live-one.sh` | right: [journal](bugs/bounded-input-waits-for-a-live-one.md) |
| Time | C | `operators/many-short-timer-series-fail.sh` | right: [journal](bugs/many-short-timer-series-fail.md) |
| Time | C | `load/one-keys-timers-hold-the-epoch.sh` | open: case |
| State | A starred | `operators/adding-expiry-erases-state.sh` | right: [journal](bugs/adding-expiry-erases-state.md) |
| State | A starred | `operators/timing-an-input-erases-state.sh` | right: [journal](bugs/adding-expiry-erases-state.md) |
| State | A starred | `operators/expired-state-comes-back.sh` | right: [journal](bugs/adding-expiry-erases-state.md) |
| State | A starred | `timers/untimed-input-loses-its-state.sh` | right: [journal](bugs/adding-expiry-erases-state.md) |
| State | A starred | `kernels/class-state-never-expires.sh` | right: [journal](bugs/class-state-never-expires.md) |
| State | A starred | `operators/reading-prolongs-plain-state.sh` | right: [journal](bugs/class-state-never-expires.md) |
| State | A starred | `kernels/join-shares-one-object.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| State | A starred | `kernels/fork-shares-one-object.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| State | A starred | `operators/join-shares-plain-object.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| State | A starred | `operators/map-changes-a-shared-object.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| State | A starred | `kernels/session-result-changes-total.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| State | C starred | `load/lookup-beside-timer-hangs-task.sh` | right: [journal](bugs/lookup-beside-timer-hangs-task.md) |
| State | C starred | `load/lookup-keeps-a-list-on-the-heap.sh` | right: [journal](bugs/lookup-beside-timer-hangs-task.md) |
| State | C starred | `load/lookup-keeps-output-on-the-heap.sh` | right: [journal](bugs/lookup-beside-timer-hangs-task.md) |
| State | C starred | `load/lookup-fetches-cold-keys-singly.sh` | right: [journal](bugs/lookup-beside-timer-hangs-task.md) |
| State | C | `operators/large-cold-values-fill-the-heap.sh` | right: [journal](bugs/large-cold-values-fill-the-heap.md) |
| State | C | `core/merging-large-values-fills-the-heap.sh` | right: [journal](bugs/large-cold-values-fill-the-heap.md) |
| State | C | `core/routes-keep-their-largest-record.sh` | right: [journal](bugs/large-cold-values-fill-the-heap.md) |
| State | C | `known/colliding-keys.sh` | right: [journal](bugs/colliding-keys.md) |
| State | D | `core/slow-cache-disk-holds-commits.sh` | right: [journal](bugs/slow-cache-disk-holds-commits.md) |
| Values | A | `kernels/priority-queue-becomes-a-list.sh` | right: [journal](bugs/priority-queue-becomes-a-list.md), and [a relative](bugs/nested-sorted-set-loses-its-order.md) was mended or narrowed in landing 3 |
| Values | A | `connectors/protobuf-package-named-message.sh` | right: [journal](bugs/protobuf-other-type-is-read.md) |
| Values | A | `connectors/protobuf-other-type-is-read.sh` | right: [journal](bugs/protobuf-other-type-is-read.md) |
| Values | A | `connectors/protobuf-other-package-is-read.sh` | right: [journal](bugs/protobuf-other-type-is-read.md) |
| Values | A | `connectors/avro-other-branch-is-read.sh` | right: [journal](bugs/protobuf-other-type-is-read.md) |
| Values | A | `connectors/avro-alias-reads-null.sh` | right: [journal](bugs/avro-alias-reads-null.md) |
| Values | A | `known/avro-alias-reads-null.sh` | right: [journal](bugs/avro-alias-reads-null.md) |
| Values | A | `known/class-defaults-become-null.sh` | right: [journal](bugs/class-defaults-become-null.md) |
| Values | A | `known/wrapper-shares-a-name.sh` | right: [journal](bugs/wrapper-shares-a-name.md), and [a relative](bugs/envelope-under-another-name.md) was mended or narrowed in landing 3 |
| Values | A | `clients/avro-java-name-beats-json-name.sh` | right: [journal](bugs/avro-alias-reads-null.md) |
| Values | A | `known/protobuf-loses-values.sh` | right: [journal](bugs/protobuf-loses-values.md) |
| Values | A | `services/registry-bytes-gain-a-length.sh` | right: [journal](bugs/avro-long-is-rounded.md) |
| Values | A | `connectors/two-digit-year.sh` | right: [journal](bugs/two-digit-year.md) |
| Values | A | `guards/csv-output-is-not-utf-8.sh` | right: [journal](bugs/csv-row-is-bad-only-after-a-restart.md) |
| Values | A | `clients/avro-millis-taken-for-micros.sh` | right: [journal](bugs/avro-long-is-rounded.md) |
| Values | A | `clients/avro-long-is-rounded.sh` | right: [journal](bugs/avro-long-is-rounded.md) |
| Values | A | `clients/text-message-loses-bytes.sh` | right: [journal](bugs/text-message-loses-bytes.md) |
| Values | C | `kernels/set-of-plain-class-crashes.sh` | right: [journal](bugs/set-of-plain-class-crashes.md) |
| Values | C | `kernels/avro-enum-keyword.sh` | right: [journal](bugs/avro-enum-keyword.md) |
| Values | C | `clients/csv-message-with-its-line-end.sh` | right: [journal](bugs/text-message-loses-bytes.md) |
| Values | C | `clients/text-message-with-a-line-feed.sh` | right: [journal](bugs/text-message-loses-bytes.md) |
| Values | C | `clients/registry-reference-at-two-versions.sh` | right: [journal](bugs/registry-reference-at-two-versions.md) |
| Values | C | `clients/avro-long-is-no-decimal.sh` | right: [journal](bugs/avro-long-is-rounded.md) |
| Values | C | `release/small-record-fills-heap.sh` | right: [journal](bugs/small-record-fills-heap.md) |
| Values | C | `release/protobuf-time-is-not-a-bad-record.sh` | right: [journal](bugs/small-record-fills-heap.md) |
| Values | C | `guards/file-line-poses-as-a-message.sh` | right: [journal](bugs/file-line-poses-as-a-message.md) |
| Values | C | `connectors/csv-separator-rows-are-records.sh` | right: [journal](bugs/csv-row-is-bad-only-after-a-restart.md) |
| Values | D | `clients/avro-damaged-marker-spoils-the-next-block.sh` | right: [journal](bugs/avro-damaged-marker-spoils-the-next-block.md) |
| Values | D | `clients/avro-output-has-an-invalid-default.sh` | right: [journal](bugs/avro-damaged-marker-spoils-the-next-block.md) |
| Values | D | `tests/file-as-input.sh` | right: [journal](bugs/many-compressed-files.md) |
| Values | D | `tests/pretty-json.sh` | right: [journal](bugs/file-line-poses-as-a-message.md) |
| Values | D | `tests/kafka-compacted-no-key.sh` | right: [journal](bugs/kafka-compacted-no-key.md) |
| Commands | A starred | `known/set-changes-keys-untried.sh` | right: [journal](bugs/set-changes-keys-untried.md) |
| Commands | A starred | `known/rare-keys-pass-upgrade.sh` | right: [journal](bugs/set-changes-keys-untried.md) |
| Commands | A starred | `known/changed-aggregate-mixes-totals.sh` | right: [journal](bugs/set-changes-keys-untried.md) |
| Commands | A starred | `known/widening-rounds-state.sh` | right: [journal](bugs/set-changes-keys-untried.md) |
| Commands | A starred | `admin/early-upgrade-skips-key-check.sh` | right: [journal](bugs/early-upgrade-skips-key-check.md) |
| Commands | A starred | `admin/input-added-again-is-never-read.sh` | right: [journal](bugs/early-upgrade-skips-key-check.md) |
| Commands | A | `promises/second-fork-repeats.sh` | right: [journal](bugs/second-fork-repeats.md) |
| Commands | A | `protocol/fork-repeats-into-same-folder.sh` | right: [journal](bugs/second-fork-repeats.md) |
| Commands | A | `protocol/second-submit-overwrites-output.sh` | right: [journal](bugs/second-submit-overwrites-output.md) |
| Commands | A | `protocol/refused-submit-takes-name.sh` | right: [journal](bugs/second-submit-overwrites-output.md) |
| Commands | A | `promises/killed-fork-takes-name.sh` | right: [journal](bugs/second-submit-overwrites-output.md) |
| Commands | A | `stress/killed-fork-leaves-state.sh` | right: [journal](bugs/second-submit-overwrites-output.md) |
| Commands | C | `operators/upgrade-without-timer-function.sh` | right: [journal](bugs/set-changes-keys-untried.md) |
| Commands | C | `timers/class-state-hides-missing-timer-function.sh` | right: [journal](bugs/set-changes-keys-untried.md) |
| Commands | C | `operators/upgrade-merges-map-keys.sh` | right: [journal](bugs/set-changes-keys-untried.md) |
| Commands | C | `known/big-key-upgrade-crashes.sh` | right: [journal](bugs/big-key-upgrade-crashes.md) |
| Commands | D | `promises/upgrade-undoes-rescale.sh` | right: [journal](bugs/early-upgrade-skips-key-check.md) |
| Commands | D | `promises/repeated-rescale-undoes-later.sh` | right: [journal](bugs/repeated-rescale-undoes-later.md) |
| Commands | D | `promises/redirect-misses-rescaled-epochs.sh` | right: [journal](bugs/early-upgrade-skips-key-check.md) |
| Commands | D | `promises/stop-returns-unpublished.sh` | right: [journal](bugs/stop-returns-unpublished.md) |
| Commands | D | `known/failed-submit-runs.sh` | right: [journal](bugs/stop-returns-unpublished.md) |
| Commands | D | `protocol/rescale-never-returns.sh` | right: [journal](bugs/repeated-rescale-undoes-later.md) |
| Commands | D | `protocol/damaged-manifest-blocks-drain.sh` | right: [journal](bugs/repeated-rescale-undoes-later.md) |
| Commands | D | `admin/purge-into-the-future-never-returns.sh` | right: [journal](bugs/purge-misses-open-epoch.md) |
| Commands | D | `restores/overtaken-stop-reports-success.sh` | right: [journal](bugs/repeated-rescale-undoes-later.md) |
| Commands | D | `restores/namesake-on-another-server-is-not-refused.sh` | right: [journal](bugs/second-fork-repeats.md) |
| Commands | D | `brokers/new-start-is-ignored.sh` | right: [journal](bugs/stop-returns-unpublished.md) |
| Commands | D | `protocol/upgrade-refused-after-first-epoch.sh` | right: [journal](bugs/repeated-rescale-undoes-later.md) |
| Commands | D | `protocol/upgrade-refused-after-step-back.sh` | right: [journal](bugs/early-upgrade-skips-key-check.md) |
| Commands | D | `release/dead-letter-refused-for-old-pipeline.sh` | right: [journal](bugs/repeated-rescale-undoes-later.md) |
| Commands | D | `protocol/own-folder-refused.sh` | right: [journal](bugs/second-fork-repeats.md) |
| Commands | D | `protocol/early-cancel-loses-jar.sh` | right: [journal](bugs/repeated-rescale-undoes-later.md) |
| Commands | D | `operators/spreading-keys-upgrade-refused.sh` | right: [journal](bugs/set-changes-keys-untried.md) |
| Commands | D | `clients/brokers-of-an-input-cannot-change.sh` | right: [journal](bugs/dead-letter-refused-after-upgrade.md) |
| Commands | D | `admin/stopping-every-node-drops-captures.sh` | right: [journal](bugs/stopping-every-node-drops-captures.md) |
| Commands | D | `core/paused-machine-blames-its-nodes.sh` | right: [journal](bugs/paused-machine-blames-its-nodes.md) |
| Commands | D | `restores/large-record-silences-a-slow-link.sh` | right: [journal](bugs/large-record-silences-a-slow-link.md) |
| Verdicts | A starred | `oncall/repair-longer-lag-after-restart.sh` | right: [journal](bugs/repair-longer-lag-after-restart.md) |
| Verdicts | A starred | `oncall/repair-makes-up-null-answers.sh` | right: [journal](bugs/repair-makes-up-null-answers.md) |
| Verdicts | A starred | `oncall/repair-in-another-zone.sh` | right: [journal](bugs/repair-in-another-zone.md) |
| Verdicts | A starred | `oncall/repair-redoes-clock-timers.sh` | right: [journal](bugs/repair-redoes-clock-timers.md) |
| Verdicts | A starred | `timers/repair-misses-timers-behind-added-operator.sh` | right: [journal](bugs/repair-misses-timers.md) |
| Verdicts | A starred | `timers/repair-misses-timers-of-added-operator.sh` | right: [journal](bugs/repair-misses-timers.md) |
| Verdicts | A starred | `timers/repair-misses-timers-of-added-records.sh` | right: [journal](bugs/repair-misses-timers.md) |
| Verdicts | A starred | `timers/repair-misses-timers-that-a-fix-adds.sh` | right: [journal](bugs/repair-misses-timers.md) |
| Verdicts | A starred | `timers/added-operator-gets-a-random-clock.sh` | right: [journal](bugs/added-operator-gets-a-random-clock.md) |
| Verdicts | A starred | `oncall/kept-test-passes-on-a-removed-field.sh` | right: [journal](bugs/kept-test-passes-on-a-removed-field.md) |
| Verdicts | A starred | `known/kept-test-misses-moved-timer.sh` | right: [journal](bugs/kept-test-passes-without-the-line.md) |
| Verdicts | A starred | `tests/kept-test-passes-without-the-line.sh` | right: [journal](bugs/kept-test-passes-without-the-line.md) |
| Verdicts | A starred | `everyday/kept-test-ignores-recorded-zone.sh` | right: [journal](bugs/kept-test-ignores-recorded-zone.md) |
| Verdicts | A starred | `oncall/replay-passes-changed-header.sh` | right: [journal](bugs/replay-passes-changed-header.md) |
| Verdicts | A starred | `known/identical-on-one-byte.sh` | right: [journal](bugs/identical-on-one-byte.md) |
| Verdicts | A starred | `oncall/exit-in-tried-code-passes.sh` | right: [journal](bugs/exception-without-text-kills-nodes.md) |
| Verdicts | A starred | `everyday/replay-makes-added-record-late.sh` | right: [journal](bugs/replay-makes-added-record-late.md) |
| Verdicts | A starred | `everyday/replay-misreads-changed-table-rows.sh` | right: [journal](bugs/replay-misreads-changed-table-rows.md) |
| Verdicts | A | `oncall/find-misses-rows-with-a-line-feed.sh` | right: [journal](bugs/find-misses-what-is-there.md) |
| Verdicts | A | `oncall/spread-key-has-no-history.sh` | right: [journal](bugs/spread-key-has-no-history.md) |
| Verdicts | A | `oncall/find-misses-equal-numbers.sh` | right: [journal](bugs/find-misses-what-is-there.md) |
| Verdicts | A | `guards/quoted-key-means-another-key.sh` | right: [journal](bugs/spread-key-has-no-history.md) |
| Verdicts | A | `everyday/find-misses-line-with-byte-order-mark.sh` | right: [journal](bugs/find-misses-what-is-there.md) |
| Verdicts | A | `everyday/find-field-in-text-says-no.sh` | right: [journal](bugs/find-misses-what-is-there.md) |
| Verdicts | A | `timers/dropped-operator-cannot-be-searched.sh` | right: [journal](bugs/spread-key-has-no-history.md) |
| Verdicts | A | `oncall/trace-follows-the-wrong-waiting-record.sh` | right: [journal](bugs/replay-says-the-line-changed.md) |
| Verdicts | A | `oncall/replay-says-the-line-changed.sh` | right: [journal](bugs/replay-says-the-line-changed.md) |
| Verdicts | A | `everyday/state-shows-minus-zero-as-zero.sh` | right: [journal](bugs/state-shows-minus-zero-as-zero.md) |
| Verdicts | A | `timers/state-shows-what-has-expired.sh` | right: [journal](bugs/state-shows-minus-zero-as-zero.md) |
| Verdicts | C | `oncall/try-runs-out-of-memory.sh` | right: [journal](bugs/try-runs-out-of-memory.md) |
| Verdicts | C | `oncall/try-rereads-logs-for-each-lookup.sh` | right: [journal](bugs/try-runs-out-of-memory.md) |
| Verdicts | C | `everyday/keep-fills-heap-on-a-long-list.sh` | right: [journal](bugs/keep-refuses-a-dropped-record.md) |
| Verdicts | D | `oncall/try-refuses-spreading.sh` | right: [journal](bugs/try-refuses-spreading.md) |
| Verdicts | D | `promises/try-refuses-spreading.sh` | right: [journal](bugs/try-refuses-spreading.md) |
| Verdicts | D | `release/old-bad-line-crash-diverges.sh` | right: [journal](bugs/old-bad-line-crash-diverges.md) |
| Verdicts | D | `release/try-diverges-on-old-expiry.sh` | right: [journal](bugs/try-refuses-spreading.md) |
| Verdicts | D | `release/try-diverges-across-first-upgrade.sh` | right: [journal](bugs/try-refuses-spreading.md) |
| Verdicts | D | `release/try-refuses-old-upgrade.sh` | right: [journal](bugs/try-refuses-spreading.md) |
| Verdicts | D | `oncall/keep-refuses-a-dropped-record.sh` | right: [journal](bugs/keep-refuses-a-dropped-record.md) |
| Verdicts | D | `guards/kept-test-does-not-compile.sh` | no verdict: [journal](bugs/kept-test-ignores-recorded-zone.md) |
| Verdicts | D | `everyday/kept-test-fails-on-the-fix.sh` | right: [journal](bugs/kept-test-ignores-recorded-zone.md) |
| Verdicts | D | `everyday/kept-test-fails-on-half-a-surrogate.sh` | right: [journal](bugs/state-shows-minus-zero-as-zero.md) |
| Verdicts | D | `everyday/keep-refuses-a-fix-to-a-table-row.sh` | right: [journal](bugs/replay-misreads-changed-table-rows.md) |
| Verdicts | D | `everyday/repair-borrows-what-try-refuses.sh` | right: [journal](bugs/repair-borrows-what-try-refuses.md) |
| Verdicts | D | `everyday/test-kit-accepts-refused-upgrade.sh` | right: [journal](bugs/test-kit-accepts-refused-upgrade.md) |
| Isolation | A starred | `known/statics-survive-rollback.sh` | right: [journal](bugs/statics-survive-rollback.md) |
| Isolation | C starred | `protocol/exception-without-text-kills-nodes.sh` | right: [journal](bugs/exception-without-text-kills-nodes.md) |
| Isolation | C starred | `known/exit-kills-every-node.sh` | right: [journal](bugs/exception-without-text-kills-nodes.md) |
| Isolation | C starred | `stress/own-thread-ends-every-node.sh` | right: [journal](bugs/exception-without-text-kills-nodes.md) |
| Isolation | C starred | `known/jdk-call-ends-nodes.sh` | right: [journal](bugs/exception-without-text-kills-nodes.md) |
| Isolation | A | `stress/neighbour-sets-the-zone.sh` | right: [journal](bugs/neighbour-sets-the-zone.md) |
| Isolation | A | `stress/neighbour-sets-a-proxy.sh` | right: [journal](bugs/neighbour-sets-the-zone.md) |
| Isolation | A | `known/provider-is-shared.sh` | right: [journal](bugs/neighbour-sets-the-zone.md) |
| Isolation | A | `known/mbean-crash-loop.sh` | right: [journal](bugs/neighbour-sets-the-zone.md) |
| Isolation | A | `stress/pipeline-closes-the-nodes-log.sh` | right: [journal](bugs/pipeline-closes-the-nodes-log.md) |
| Isolation | C | `core/hung-read-freezes-every-node.sh` | right: [journal](bugs/exception-without-text-kills-nodes.md) |
| Isolation | C | `stress/growing-map-freezes-nodes.sh` | right: [journal](bugs/growing-map-freezes-nodes.md) |
| Isolation | C | `stress/looping-lookup-wedges-the-node.sh` | right: [journal](bugs/threads-outlive-pipeline.md) |
| Isolation | C | `stress/left-threads-fill-the-node.sh` | right: [journal](bugs/threads-outlive-pipeline.md) |
| Isolation | C | `known/threads-outlive-pipeline.sh` | right: [journal](bugs/threads-outlive-pipeline.md) |
| Isolation | C | `known/regex-outlives-cancel.sh` | right: [journal](bugs/threads-outlive-pipeline.md) |
| Isolation | C | `stress/crash-is-never-reported.sh` | right: [journal](bugs/exception-without-text-kills-nodes.md) |
| Isolation | C | `stress/long-message-hides-the-crash.sh` | right: [journal](bugs/exception-without-text-kills-nodes.md) |
| Isolation | C | `stress/snapshot-error-hides-the-crash.sh` | right: [journal](bugs/exception-without-text-kills-nodes.md) |
| Isolation | C | `stress/interrupt-flag-crash-loop.sh` | right: [journal](bugs/interrupt-flag-crash-loop.md) |
| Isolation | C | `everyday/long-method-fails-to-verify.sh` | right: [journal](bugs/long-method-fails-to-verify.md) |
| Isolation | C | `stress/idle-connections-use-up-files.sh` | right: [journal](bugs/idle-connections-use-up-files.md) |
| Isolation | C | `stress/healthz-hangs.sh` | right: [journal](bugs/idle-connections-use-up-files.md) |
| Pressure | C starred | `promises/capture-delays-records.sh` | right: [journal](bugs/capture-delays-records.md) |
| Pressure | C starred | `known/logs-delay-records.sh` | right: [journal](bugs/capture-delays-records.md) |
| Pressure | C starred | `known/brake-holds-records.sh` | right: [journal](bugs/brake-holds-records.md) |
| Pressure | C starred | `known/full-store-cannot-start.sh` | right: [journal](bugs/brake-holds-records.md) |
| Pressure | C | `known/open-epoch-fills-store.sh` | right: [journal](bugs/open-epoch-fills-store.md), and [a relative](bugs/open-epoch-fills-store.md) was mended or narrowed in landing 3 |
| Pressure | D | `protocol/stopped-keeps-expired-logs.sh` | right, with no file that names it |
| Leaks | B starred | `oncall/pseudonyms-leave-earlier-values-in-state.sh` | right: [journal](bugs/pseudonyms-leave-values.md) |
| Leaks | B starred | `oncall/pseudonyms-leave-table-rows.sh` | right: [journal](bugs/pseudonyms-leave-values.md) |
| Leaks | B starred | `oncall/pseudonyms-leave-dropped-csv-rows.sh` | right: [journal](bugs/pseudonyms-leave-values.md) |
| Leaks | B starred | `known/pseudonyms-leave-values.sh` | right: [journal](bugs/pseudonyms-leave-values.md) |
| Leaks | B starred | `known/kept-test-gives-away-tokens.sh` | right: [journal](bugs/kept-test-gives-away-tokens.md) |
| Leaks | B | `stress/console-repeats-side-effects.sh` | right: [journal](bugs/console-repeats-side-effects.md) |
| Leaks | B | `stress/audit-writes-files.sh` | right: [journal](bugs/audit-writes-files.md) |
| Leaks | B | `stress/purge-deletes-a-held-crash.sh` | right: [journal](bugs/purge-misses-open-epoch.md) |
| Leaks | B | `protocol/purge-misses-open-epoch.sh` | right: [journal](bugs/purge-misses-open-epoch.md) |
| Leaks | B | `promises/purge-misses-waiting-logs.sh` | right: [journal](bugs/purge-misses-open-epoch.md) |
| Leaks | B | `stress/purge-leaves-crash-of-stopped.sh` | right: [journal](bugs/purge-misses-open-epoch.md) |
| Leaks | B | `known/purge-leaves-crash-record.sh` | right: [journal](bugs/purge-misses-open-epoch.md) |
| Leaks | B | `stress/secret-in-a-url.sh` | right: [journal](bugs/secret-in-a-url.md) |
| Leaks | B | `stress/repair-stores-a-password.sh` | right: [journal](bugs/secret-in-a-url.md) |
| Leaks | B | `guards/console-token-reaches-other-ports.sh` | right: [journal](bugs/cache-is-open-to-all-users.md) |
| Leaks | B | `guards/console-link-goes-to-ipv6.sh` | right: [journal](bugs/cache-is-open-to-all-users.md) |
| Leaks | B | `guards/cache-is-open-to-all-users.sh` | right: [journal](bugs/cache-is-open-to-all-users.md) |
| Leaks | B | `stress/ctrl-c-leaves-production-data.sh` | right: [journal](bugs/cache-is-open-to-all-users.md) |
| Leaks | B | `known/ignored-field-still-published.sh` | open: case `ignored-field-still-published.sh` |
| Status | D | `stress/damaged-pipeline-leaves-the-metrics.sh` | right: [journal](bugs/damaged-pipeline-leaves-the-metrics.md) |
| Status | D | `known/behind-by-days.sh` | right: [journal](bugs/behind-by-days.md) |
| Status | D | `stress/status-prints-terminal-escapes.sh` | right: [journal](bugs/status-prints-terminal-escapes.md) |
| Found by: tester of fixes 1 | | `bytes-in-a-record-slow-every-step.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| Found by: tester of fixes 1 | | `copy-changes-what-a-record-holds.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| Found by: tester of fixes 1 | | `copy-runs-the-types-code-again.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| Found by: tester of fixes 1 | | `copy-takes-all-that-a-record-refers-to.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| Found by: tester of fixes 1 | | `fork-still-shares-a-list.sh` | right: [journal](bugs/fork-still-shares-a-list.md) |
| Found by: tester of fixes 1 | | `held-records-cost-the-next-grace.sh` | right: [journal](bugs/timers-missed-after-idle.md) |
| Found by: tester of fixes 1 | | `idle-class-state-holds-windows.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| Found by: tester of fixes 1 | | `queue-expires-at-the-end.sh` | right: [journal](bugs/end-of-input-drops-a-clock-timer.md) |
| Found by: tester of fixes 1 | | `restart-of-a-bounded-job-misses-timers.sh` | right: [journal](bugs/chained-process-depends-on-speed.md) |
| Found by: tester of fixes 1 | | `status-counts-no-dropped-timers.sh` | right, with no file that names it |
| Found by: tester of fixes 1 | | `timers-of-both-kinds-never-end.sh` | right: [journal](bugs/end-of-input-drops-a-clock-timer.md) |
| Found by: tester of fixes 1 | | `try-drops-records-behind-a-due-timer.sh` | right, with no file that names it |
| Found by: tester of fixes 1 | | `try-keeps-productions-last-watermark.sh` | right, with no file that names it |
| Found by: tester of fixes 2 | | `doubt-note-comes-back.sh` | right: [journal](bugs/doubt-note-comes-back.md) |
| Found by: tester of fixes 2 | | `first-epoch-on-s3-is-lost.sh` | right: [journal](bugs/doubt-note-comes-back.md) |
| Found by: tester of fixes 2 | | `forwarded-port-blocks-new-release.sh` | right: [journal](bugs/node-on-a-backup-joins-production.md) |
| Found by: tester of fixes 2 | | `meta-inf-resource-skips-trial.sh` | right: [journal](bugs/set-changes-keys-untried.md) |
| Found by: tester of fixes 2 | | `old-copy-under-mount-takes-output.sh` | right: [journal](bugs/doubt-note-comes-back.md) |
| Found by: tester of fixes 2 | | `older-backup-runs-beside-production.sh` | right: [journal](bugs/node-on-a-backup-joins-production.md) |
| Found by: tester of fixes 2 | | `status-fails-on-read-only-store.sh` | right: [journal](bugs/node-on-a-backup-joins-production.md) |
| Found by: tester of fixes 3 | | `archive-folder-fills-the-heap.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Found by: tester of fixes 3 | | `avro-alias-refuses-sound-schemas.sh` | right: [journal](bugs/avro-alias-reads-null.md) |
| Found by: tester of fixes 3 | | `avro-defaults-make-up-records.sh` | right: [journal](bugs/avro-alias-reads-null.md) |
| Found by: tester of fixes 3 | | `avro-java-name-beats-another-json-name.sh` | right: [journal](bugs/avro-alias-reads-null.md) |
| Found by: tester of fixes 3 | | `avro-union-refuses-the-classs-own-record.sh` | right: [journal](bugs/protobuf-other-type-is-read.md) |
| Found by: tester of fixes 3 | | `empty-file-and-a-crash-stop-the-pipeline.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Found by: tester of fixes 3 | | `hard-link-at-submission-doubles.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Found by: tester of fixes 3 | | `long-fetch-wait-stops-an-old-pipeline.sh` | right: [journal](bugs/open-transaction-cuts-bounded-input.md) |
| Found by: tester of fixes 3 | | `lost-does-not-pass-a-truncated-file.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Found by: tester of fixes 3 | | `pipe-in-a-folder-is-refused.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Found by: tester of fixes 3 | | `protobuf-exported-message-is-refused.sh` | right: [journal](bugs/protobuf-other-type-is-read.md) |
| Found by: tester of fixes 3 | | `reused-name-and-a-crash-stop-the-pipeline.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Found by: tester of fixes 3 | | `tasks-disagree-on-a-hard-link.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Found by: tester of fixes 3 | | `turnover-of-objects-stalls-a-prefix.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Found by: tester of fixes 3 | | `unread-file-is-replaced-in-silence.sh` | right: [journal](bugs/renamed-file-doubles.md) |
| Found by: tester of fixes 4 | | `emit-copies-the-whole-state.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| Found by: tester of fixes 4 | | `emit-runs-the-states-constructor.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| Found by: tester of fixes 4 | | `keep-refuses-many-random-values.sh` | right: [journal](bugs/kept-test-gives-away-tokens.md) |
| Found by: tester of fixes 4 | | `kept-avro-test-fails-on-a-gained-field.sh` | right: [journal](bugs/replay-passes-changed-header.md) |
| Found by: tester of fixes 4 | | `kept-test-passes-on-a-removed-nested-field.sh` | right: [journal](bugs/kept-test-passes-on-a-removed-field.md) |
| Found by: tester of fixes 4 | | `kept-test-passes-on-another-format.sh` | right: [journal](bugs/replay-passes-changed-header.md) |
| Found by: tester of fixes 4 | | `later-step-changes-state.sh` | right: [journal](bugs/fork-shares-one-object.md) |
| Found by: tester of fixes 4 | | `pseudonyms-leave-a-bad-line.sh` | right: [journal](bugs/pseudonyms-leave-values.md) |
| Found by: tester of fixes 4 | | `pseudonyms-leave-an-older-number.sh` | right: [journal](bugs/pseudonyms-leave-values.md) |
| Found by: tester of fixes 4 | | `pseudonyms-leave-map-keys.sh` | right: [journal](bugs/pseudonyms-leave-values.md) |
| Found by: tester of fixes 4 | | `repair-redraws-old-random-numbers.sh` | right: [journal](bugs/kept-test-gives-away-tokens.md) |
| Found by: tester of fixes 4 | | `test-loses-what-it-set-up.sh` | right: [journal](bugs/kept-test-ignores-recorded-zone.md) |
| Found by: tester of fixes 4 | | `try-diverges-after-a-resume.sh` | right: [journal](bugs/derived-table-holds-no-watermark.md) |
| Found by: tester of fixes 5 | | `discarding-sink-is-stopped-after-a-restart.sh` | right: [journal](bugs/quiet-restore-goes-unnoticed.md) |
| Found by: tester of fixes 5 | | `ended-table-makes-records-late.sh` | right: [journal](bugs/derived-table-holds-no-watermark.md) |
| Found by: tester of fixes 5 | | `fork-after-a-restore-repeats-output.sh` | right: [journal](bugs/quiet-restore-goes-unnoticed.md) |
| Found by: tester of fixes 5 | | `fork-into-an-emptied-folder-never-publishes.sh` | right: [journal](bugs/quiet-restore-goes-unnoticed.md) |
| Found by: tester of fixes 5 | | `fork-to-another-s3-server-never-publishes.sh` | right: [journal](bugs/quiet-restore-goes-unnoticed.md) |
| Found by: tester of fixes 5 | | `half-timed-table-holds-windows-for-ever.sh` | right: [journal](bugs/derived-table-holds-no-watermark.md) |
| Found by: tester of fixes 5 | | `old-calendar-captures-cannot-be-verified.sh` | right: [journal](bugs/calendar-before-1970.md) |
| Found by: tester of fixes 5 | | `replay-of-an-added-expiry-erases-state.sh` | right: [journal](bugs/adding-expiry-erases-state.md) |
| Found by: tester of fixes 5 | | `restored-sink-is-taken-for-one-that-discards.sh` | right: [journal](bugs/quiet-restore-goes-unnoticed.md) |
| Found by: tester of fixes 5 | | `restored-sink-skips-inherited-epochs.sh` | right: [journal](bugs/restored-sink-skips-inherited-epochs.md) |
| Found by: tester of fixes 5 | | `spread-table-reader-does-not-replay.sh` | right: [journal](bugs/spreading-swallows-late-records.md) |
| Found by: tester of fixes 5 | | `spread-window-crashes-on-an-added-table.sh` | right, with no file that names it |
| Found by: tester of fixes 6 | | `cache-filled-in-one-call-freezes-the-node.sh` | right: [journal](bugs/growing-map-freezes-nodes.md), and [a relative](bugs/jdk-loop-fills-a-static-set.md) was mended or narrowed in landing 3 |
| Found by: tester of fixes 6 | | `fork-repeats-a-fork-that-ended-first.sh` | right: [journal](bugs/second-fork-repeats.md) |
| Found by: tester of fixes 6 | | `forks-at-once-both-carry-on.sh` | right: [journal](bugs/forks-at-once-both-carry-on.md) |
| Found by: tester of fixes 6 | | `neighbour-aborts-every-log.sh` | right: [journal](bugs/capture-delays-records.md) |
| Found by: tester of fixes 6 | | `purge-stops-at-the-clients-clock.sh` | right: [journal](bugs/purge-misses-open-epoch.md) |
| Found by: tester of fixes 6 | | `sibling-in-a-shared-folder-bars-a-fork.sh` | right: [journal](bugs/forks-at-once-both-carry-on.md) |
| Found by: the fix's own cost | | `idle-operator-holds-later-windows.sh` | right: [journal](bugs/idle-operator-holds-later-windows.md), but [a relative](../faults/known/time-fixes/published-idle-window-holds-later-windows.sh) is open |
| Found by: tester of clients | | `avro-decimal-string-is-published-as-junk.sh` | right: [journal](bugs/avro-long-is-rounded.md) |
| Found by: tester of clients | | `cleaning-a-followed-folder-stalls-it.sh` | right: [journal](bugs/quiet-partition-starves-a-busy-one.md) |
| Found by: tester of clients | | `csv-blank-character-becomes-null.sh` | right: [journal](bugs/csv-row-is-bad-only-after-a-restart.md) |
| Found by: tester of clients | | `csv-row-is-bad-only-after-a-restart.sh` | right: [journal](bugs/csv-row-is-bad-only-after-a-restart.md) |
| Found by: tester of clients | | `future-record-crash-diverges.sh` | right: [journal](bugs/near-future-record.md) |
| Found by: tester of clients | | `generated-class-cannot-read-its-own-schema.sh` | right: [journal](bugs/avro-enum-keyword.md) |
| Found by: tester of clients | | `jackson-annotations-pass-unobeyed.sh` | right: [journal](bugs/masking-annotation-is-published.md) |
| Found by: tester of clients | | `kafka-login-settings-are-refused.sh` | right: [journal](bugs/secret-in-a-url.md) |
| Found by: tester of clients | | `login-error-shows-part-of-a-secret.sh` | right: [journal](bugs/secret-in-a-url.md) |
| Found by: tester of clients | | `lost-option-waives-later-losses.sh` | right: [journal](bugs/first-epoch-skips-deleted-files.md) |
| Found by: tester of clients | | `low-rate-never-reads.sh` | right: [journal](bugs/quiet-partition-starves-a-busy-one.md) |
| Found by: tester of clients | | `many-quiet-files-starve-a-growing-one.sh` | right: [journal](bugs/quiet-partition-starves-a-busy-one.md) |
| Found by: tester of clients | | `masking-annotation-is-published.sh` | right: [journal](bugs/masking-annotation-is-published.md) |
| Found by: tester of clients | | `quiet-objects-stall-a-followed-prefix.sh` | right: [journal](bugs/quiet-partition-starves-a-busy-one.md) |
| Found by: tester of clients | | `quiet-partition-starves-a-busy-one.sh` | right: [journal](bugs/quiet-partition-starves-a-busy-one.md) |
| Found by: tester of clients | | `rate-lets-whole-avro-blocks-through.sh` | right: [journal](bugs/rate-lets-whole-avro-blocks-through.md) |
| Found by: tester of clients | | `records-counter-falls-when-files-go.sh` | right: [journal](bugs/deleted-files-leave-the-count.md) |
| Found by: tester of clients | | `sealed-class-refuses-its-subclass.sh` | right: [journal](bugs/set-of-plain-class-crashes.md) |
| Found by: core tester | | `derived-table-holds-no-watermark.sh` | right: [journal](bugs/derived-table-holds-no-watermark.md) |
| Found by: core tester | | `emptied-list-skips-elements.sh` | right: [journal](bugs/double-sums-depend-on-speed.md) |
| Found by: core tester | | `ended-table-given-live-input.sh` | right: [journal](bugs/derived-table-holds-no-watermark.md) |
| Found by: core tester | | `future-record-crash-does-not-replay.sh` | right: [journal](bugs/near-future-record.md) |
| Found by: core tester | | `idle-input-holds-windows-of-an-ended-one.sh` | right: [journal](bugs/derived-table-holds-no-watermark.md) |
| Found by: core tester | | `large-record-cannot-wait.sh` | right: [journal](bugs/double-sums-depend-on-speed.md) |
| Found by: core tester | | `new-table-is-empty-for-due-records.sh` | right: [journal](bugs/derived-table-holds-no-watermark.md) |
| Found by: core tester | | `open-panes-outgrow-a-value.sh` | right: [journal](bugs/double-sums-depend-on-speed.md) |
| Found by: core tester | | `swapped-connect-misreads-waiting-records.sh` | right: [journal](bugs/set-changes-keys-untried.md) |
| Found by: core tester | | `swapped-self-join-is-accepted.sh` | right: [journal](bugs/set-changes-keys-untried.md) |
| Found by: tester of the operator's tools | | `dead-letter-refused-after-upgrade.sh` | right: [journal](bugs/dead-letter-refused-after-upgrade.md) |
| Found by: tester of the operator's tools | | `deleted-files-leave-the-count.sh` | right: [journal](bugs/deleted-files-leave-the-count.md) |
| Found by: tester of the operator's tools | | `ended-input-is-behind-for-ever.sh` | right: [journal](bugs/behind-by-days.md) |
| Found by: tester of the operator's tools | | `fork-from-held-epoch-skips-deleted-file.sh` | right: [journal](bugs/first-epoch-skips-deleted-files.md) |
| Found by: tester of the operator's tools | | `held-crash-is-pushed-out.sh` | right: [journal](bugs/held-crash-is-pushed-out.md) |
| Found by: tester of the operator's tools | | `hold-loses-last-state-of-a-gap.sh` | right: [journal](bugs/held-crash-is-pushed-out.md) |
| Found by: tester of the operator's tools | | `lost-option-hides-a-later-loss.sh` | right: [journal](bugs/first-epoch-skips-deleted-files.md) |
| Found by: tester of the operator's tools | | `lost-option-never-lapses.sh` | right: [journal](bugs/first-epoch-skips-deleted-files.md) |
| Found by: tester of the operator's tools | | `metrics-go-with-the-store.sh` | right: [journal](bugs/damaged-pipeline-leaves-the-metrics.md) |
| Found by: tester of the operator's tools | | `node-keeps-purged-lines-of-a-trial.sh` | right: [journal](bugs/cache-is-open-to-all-users.md) |
| Found by: tester of the operator's tools | | `purge-leaves-hidden-copies.sh` | right: [journal](bugs/purge-leaves-hidden-copies.md) |
| Found by: tester of the operator's tools | | `removed-output-cannot-be-redirected.sh` | right: [journal](bugs/dead-letter-refused-after-upgrade.md) |
| Found by: tester of the operator's tools | | `slow-step-back-skips-deleted-file.sh` | right: [journal](bugs/first-epoch-skips-deleted-files.md) |
| Found by: tester of the operator's tools | | `step-back-forgets-a-missing-file.sh` | right: [journal](bugs/first-epoch-skips-deleted-files.md) |
| Found by: tester of the operator's tools | | `step-back-over-expired-epochs-skips-file.sh` | right: [journal](bugs/first-epoch-skips-deleted-files.md) |
| Found in landing 2 by: tester of the core | | `blank-line-ends-the-grace.sh` | right: [journal](bugs/blank-line-ends-the-grace.md) |
| Found in landing 2 by: tester of the core | | `clock-timer-sees-an-older-watermark.sh` | right: [journal](bugs/clock-timer-sees-an-older-watermark.md) |
| Found in landing 2 by: tester of the core | | `deleted-file-takes-its-watermark.sh` | right: [journal](bugs/deleted-file-takes-its-watermark.md) |
| Found in landing 2 by: tester of the core | | `emitted-array-changes-state.sh` | right: [journal](bugs/fork-still-shares-a-list.md) |
| Found in landing 2 by: tester of the core | | `emitted-constant-loses-its-identity.sh` | right: [journal](bugs/fork-still-shares-a-list.md) |
| Found in landing 2 by: tester of the core | | `end-function-emits-its-state.sh` | right: [journal](bugs/fork-still-shares-a-list.md) |
| Found in landing 2 by: tester of the core | | `fork-cannot-copy-an-own-list.sh` | right: [journal](bugs/fork-still-shares-a-list.md) |
| Found in landing 2 by: tester of the core | | `fork-copies-the-catalogue.sh` | right: [journal](bugs/fork-still-shares-a-list.md) |
| Found in landing 2 by: tester of the core | | `other-inputs-time-refuses-new-file.sh` | right: [journal](bugs/blank-line-ends-the-grace.md) |
| Found in landing 2 by: tester of the core | | `rate-is-off-for-a-new-file.sh` | right: [journal](bugs/blank-line-ends-the-grace.md) |
| Found in landing 2 by: tester of the core | | `try-added-operator-makes-records-late.sh` | right: [journal](bugs/repair-moves-a-uuid-to-another-timer.md) |
| Found in landing 2 by: tester of the core | | `try-longer-lag-makes-records-late.sh` | right: [journal](bugs/repair-moves-a-uuid-to-another-timer.md) |
| Found in landing 2 by: tester of the core | | `try-slows-a-clock-timer-series.sh` | right: [journal](bugs/repair-moves-a-uuid-to-another-timer.md) |
| Found in landing 2 by: tester of clients | | `copy-put-back-is-refused.sh` | right: [journal](bugs/unread-file-is-replaced-by-a-longer-one.md) |
| Found in landing 2 by: tester of clients | | `first-epoch-other-spelling-skips-deleted.sh` | right: [journal](bugs/hard-link-doubles-without-birth-times.md) |
| Found in landing 2 by: tester of clients | | `hard-link-doubles-without-birth-times.sh` | right: [journal](bugs/hard-link-doubles-without-birth-times.md) |
| Found in landing 2 by: tester of clients | | `other-broker-list-overtakes.sh` | right: [journal](bugs/restore-misses-fork-through-a-link.md) |
| Found in landing 2 by: tester of clients | | `rate-lapses-for-a-new-file.sh` | right: [journal](bugs/blank-line-ends-the-grace.md) |
| Found in landing 2 by: tester of clients | | `redirect-calls-the-hung-sink-again.sh` | right: [journal](bugs/redirect-waits-for-hung-claim.md) |
| Found in landing 2 by: tester of clients | | `redirect-command-hangs-on-old-mount.sh` | right: [journal](bugs/redirect-waits-for-hung-claim.md) |
| Found in landing 2 by: tester of clients | | `redirect-waits-for-hung-claim.sh` | right: [journal](bugs/redirect-waits-for-hung-claim.md) |
| Found in landing 2 by: tester of clients | | `rescale-revives-lost.sh` | right: [journal](bugs/hard-link-doubles-without-birth-times.md) |
| Found in landing 2 by: tester of clients | | `restore-misses-fork-through-a-link.sh` | right: [journal](bugs/restore-misses-fork-through-a-link.md) |
| Found in landing 2 by: tester of clients | | `rollback-misses-shorter-unread-file.sh` | right: [journal](bugs/unread-file-is-replaced-by-a-longer-one.md) |
| Found in landing 2 by: tester of clients | | `s3-reused-name-of-same-length-is-lost.sh` | right: [journal](bugs/unread-file-is-replaced-by-a-longer-one.md) |
| Found in landing 2 by: tester of clients | | `step-back-stuck-on-reused-name.sh` | right: [journal](bugs/unread-file-is-replaced-by-a-longer-one.md) |
| Found in landing 2 by: tester of the operator's tools | | `find-doubles-a-gaps-line.sh` | right: [journal](bugs/find-matches-other-values.md) |
| Found in landing 2 by: tester of the operator's tools | | `find-matches-other-values.sh` | right: [journal](bugs/find-matches-other-values.md) |
| Found in landing 2 by: tester of the operator's tools | | `find-path-through-a-list-says-no.sh` | right: [journal](bugs/pseudonyms-leave-keys-of-a-named-map.md) |
| Found in landing 2 by: tester of the operator's tools | | `pseudonyms-leave-keys-of-a-named-map.sh` | right: [journal](bugs/pseudonyms-leave-keys-of-a-named-map.md) |
| Found in landing 2 by: tester of the operator's tools | | `pseudonyms-leave-keys-of-a-table.sh` | right: [journal](bugs/pseudonyms-leave-keys-of-a-named-map.md) |
| Found in landing 2 by: tester of the operator's tools | | `pseudonyms-leave-the-key-of-an-older-timer.sh` | right: [journal](bugs/pseudonyms-leave-keys-of-a-named-map.md) |
| Found in landing 2 by: tester of the operator's tools | | `repair-fails-if-the-input-ends-meanwhile.sh` | right: [journal](bugs/repair-moves-a-uuid-to-another-timer.md) |
| Found in landing 2 by: tester of the operator's tools | | `repair-gives-added-timers-one-uuid.sh` | right: [journal](bugs/repair-moves-a-uuid-to-another-timer.md) |
| Found in landing 2 by: tester of the operator's tools | | `repair-keeps-a-readable-record-aside.sh` | right: [journal](bugs/repair-keeps-a-readable-record-aside.md) |
| Found in landing 2 by: tester of the operator's tools | | `repair-moves-a-uuid-to-another-timer.sh` | right: [journal](bugs/repair-moves-a-uuid-to-another-timer.md) |
| Found in landing 2 by: tester of the operator's tools | | `repair-shifts-uuids-in-time-order.sh` | right: [journal](bugs/repair-moves-a-uuid-to-another-timer.md) |
| Found in landing 2 by: tester of the operator's tools | | `try-passes-a-new-operator.sh` | right: [journal](bugs/repair-moves-a-uuid-to-another-timer.md) |
| Found in landing 2 by: tester of fixes 1 | | `closing-a-quote-stops-the-pipeline.sh` | right: [journal](bugs/unread-file-is-replaced-by-a-longer-one.md) |
| Found in landing 2 by: tester of fixes 1 | | `lines-at-a-failure-vanish.sh` | right: [journal](bugs/lines-at-a-failure-vanish.md) |
| Found in landing 2 by: tester of fixes 1 | | `mended-gzip-counts-as-replaced.sh` | right: [journal](bugs/unread-file-is-replaced-by-a-longer-one.md) |
| Found in landing 2 by: tester of fixes 1 | | `step-back-ignores-lost.sh` | right: [journal](bugs/hard-link-doubles-without-birth-times.md) |
| Found in landing 2 by: tester of fixes 1 | | `unpublished-input-refuses-new-field.sh` | right: [journal](bugs/protobuf-loses-values.md) |
| Found in landing 2 by: tester of fixes 2 | | `long-secret-slows-neighbours-failed-lookups.sh` | right: [journal](bugs/secret-in-a-url.md) |
| Found in landing 2 by: tester of fixes 2 | | `neighbours-secret-changes-a-lookups-failure.sh` | right: [journal](bugs/secret-in-a-url.md) |
| Found in landing 2 by: tester of fixes 2 | | `old-capture-with-a-refused-setter-cannot-replay.sh` | right: [journal](bugs/neighbour-sets-the-zone.md) |
| Found in landing 2 by: tester of fixes 2 | | `own-kafka-client-cannot-log-in.sh` | right: no journal file names it |
| Found in landing 2 by: tester of fixes 2 | | `own-settings-miss-the-jdks-lookups.sh` | right: [journal](bugs/neighbour-sets-the-zone.md) |
| Found in landing 2 by: tester of fixes 2 | | `own-zone-and-locale-hold-only-in-part.sh` | right: [journal](bugs/neighbour-sets-the-zone.md) |
| Found in landing 2 by: tester of fixes 2 | | `setter-in-a-subclass-reaches-neighbours.sh` | right: [journal](bugs/neighbour-sets-the-zone.md) |
| Found in landing 2 by: tester of fixes 2 | | `zone-set-by-a-helper-class-diverges.sh` | mended or narrowed in landing 3: [journal](bugs/zone-set-by-a-helper-class-diverges.md) |
| Found in landing 2 by: tester of fixes 3 | | `cold-keys-of-some-size-are-read-singly.sh` | right: [journal](bugs/large-cold-values-fill-the-heap.md) |
| Found in landing 2 by: tester of fixes 3 | | `next-epochs-output-fills-the-store.sh` | mended or narrowed in landing 3: [journal](bugs/open-epoch-fills-store.md) |
| Found in landing 2 by: tester of fixes 3 | | `pseudonyms-leave-keys-of-an-outputs-map.sh` | right: [journal](bugs/pseudonyms-leave-keys-of-a-named-map.md) |
| Found in landing 2 by: tester of fixes 3 | | `pseudonyms-refuse-a-map-with-fixed-keys.sh` | right: [journal](bugs/pseudonyms-leave-keys-of-a-named-map.md) |
| Found in landing 2 by: tester of fixes 3 | | `second-reader-keeps-idle-window-from-moving.sh` | open, as a shape of [this case](../faults/known/time-fixes/published-idle-window-holds-later-windows.sh) |
| Found in landing 2 by: tester of fixes 3 | | `spread-window-moved-on-drops-totals.sh` | right: [journal](bugs/idle-operator-holds-later-windows.md) |
| Found in landing 2 by: tester of fixes 3 | | `try-never-moves-an-idle-operator-on.sh` | mended or narrowed in landing 3: [journal](bugs/try-never-moves-an-idle-operator-on.md) |
| Found in landing 2 by: tester of fixes 4 | | `conditional-assignment-becomes-a-default.sh` | right: [journal](bugs/copy-of-an-own-list-is-wrong.md) |
| Found in landing 2 by: tester of fixes 4 | | `console-refuses-code-that-parses-xml.sh` | mended or narrowed in landing 3: [journal](bugs/console-refuses-code-that-parses-xml.md) |
| Found in landing 2 by: tester of fixes 4 | | `copy-of-a-view-loses-its-comparator.sh` | right: [journal](bugs/copy-of-an-own-list-is-wrong.md) |
| Found in landing 2 by: tester of fixes 4 | | `copy-of-an-own-list-is-wrong.sh` | right: [journal](bugs/copy-of-an-own-list-is-wrong.md) |
| Found in landing 2 by: tester of fixes 4 | | `copy-runs-a-records-constructor-again.sh` | right: [journal](bugs/copy-of-an-own-list-is-wrong.md) |
| Found in landing 2 by: tester of fixes 4 | | `cyclic-reference-data-loses-its-identity.sh` | right: [journal](bugs/copy-of-an-own-list-is-wrong.md) |
| Found in landing 2 by: tester of fixes 4 | | `defaults-come-from-different-instances.sh` | right: [journal](bugs/copy-of-an-own-list-is-wrong.md) |
| Found in landing 2 by: tester of fixes 4 | | `emitted-table-is-copied-for-each-record.sh` | right: [journal](bugs/copy-of-an-own-list-is-wrong.md) |
| Found in landing 2 by: tester of fixes 4 | | `emitting-a-reversed-list-empties-state.sh` | right: [journal](bugs/copy-of-an-own-list-is-wrong.md) |
| Found in landing 2 by: tester of fixes 4 | | `fork-empties-a-reversed-list.sh` | right: no journal file names it |
| Found in landing 2 by: tester of fixes 4 | | `long-range-cannot-be-split.sh` | mended or narrowed in landing 3: [journal](bugs/long-range-cannot-be-split.md) |
| Found in landing 2 by: tester of fixes 4 | | `silent-connections-shut-healthz.sh` | right: [journal](bugs/idle-connections-use-up-files.md) |
| Found in landing 2 by: tester of fixes 4 | | `steady-table-is-barred.sh` | mended or narrowed in landing 3: [journal](bugs/steady-table-is-barred.md) |
| Found in landing 2 by: a fixer | | `destroyed-copy-passes-for-moved.sh` | mended or narrowed in landing 3: [journal](bugs/destroyed-copy-passes-for-moved.md) |
| Found in landing 2 by: a fixer | | `envelope-under-another-name.sh` | mended or narrowed in landing 3: [journal](bugs/envelope-under-another-name.md) |
| Found in landing 2 by: a fixer | | `failure-at-the-end-leaves-the-group-behind.sh` | mended or narrowed in landing 3: [journal](bugs/failure-at-the-end-leaves-the-group-behind.md) |
| Found in landing 2 by: a fixer | | `forgotten-object-is-read-again.sh` | mended or narrowed in landing 3: [journal](bugs/forgotten-object-is-read-again.md) |
| Found in landing 2 by: a fixer | | `jdk-loop-fills-a-static-set.sh` | mended or narrowed in landing 3: [journal](bugs/jdk-loop-fills-a-static-set.md) |
| Found in landing 2 by: a fixer | | `lone-first-record-is-in-the-future.sh` | mended or narrowed in landing 3: [journal](bugs/first-record-is-in-the-future.md) |
| Found in landing 2 by: a fixer | | `nested-sorted-set-loses-its-order.sh` | mended or narrowed in landing 3: [journal](bugs/nested-sorted-set-loses-its-order.md) |
| Found in landing 2 by: a fixer | | `published-idle-window-holds-later-windows.sh` | open: [case](../faults/known/time-fixes/published-idle-window-holds-later-windows.sh) |
| Found in landing 2 by: a fixer | | `restore-without-a-folder-skips-deleted-input.sh` | mended or narrowed in landing 3: [journal](bugs/restore-skips-deleted-input.md) |
| Found in landing 2 by: a fixer | | `s3-rename-across-a-commit.sh` | mended or narrowed in landing 3: [journal](bugs/s3-rename-across-a-commit.md) |
| Found in landing 3 | | `harness-misses-a-move-before-the-fault` | mended, or narrowed to another case: [journal](bugs/harness-misses-a-move-before-the-fault.md) |
| Found in landing 3 | | `try-passes-a-line-feed-in-text` | mended, or narrowed to another case: [journal](bugs/try-passes-a-line-feed-in-text.md) |
| Found in landing 3 | | `branch-sees-a-change-to-an-uncopied-object` | mended, or narrowed to another case: [journal](bugs/branch-sees-a-change-to-an-uncopied-object.md) |
| Found in landing 3 | | `one-log-an-epoch-behind-slow-commits` | mended, or narrowed to another case: [journal](bugs/one-log-an-epoch-behind-slow-commits.md) |
| Found in landing 3 | | `replay-misreads-a-retyped-tables-second-task` | mended, or narrowed to another case: [journal](bugs/replay-misreads-a-retyped-tables-second-task.md) |
| Found in landing 3 | | `pseudonyms-refuse-a-key-that-the-fix-spells` | mended, or narrowed to another case: [journal](bugs/pseudonyms-refuse-a-key-that-the-fix-spells.md) |
| Found in landing 3 | | `copy-hashes-a-half-made-object` | mended, or narrowed to another case: [journal](bugs/copy-hashes-a-half-made-object.md) |
| Found in landing 3 | | `kotlin-default-is-not-applied` | mended, or narrowed to another case: [journal](bugs/kotlin-default-is-not-applied.md) |
| Found in landing 3 | | `rate-decodes-an-avro-block-for-each-read` | mended, or narrowed to another case: [journal](bugs/rate-decodes-an-avro-block-for-each-read.md) |
| Found in landing 3 | | `mended-file-stops-a-fork` | mended, or narrowed to another case: [journal](bugs/mended-file-stops-a-fork.md) |
| Found in landing 3 | | `late-repeat-undoes-a-hold` | mended, or narrowed to another case: [journal](bugs/late-repeat-undoes-a-hold.md) |
| Found in landing 3 | | `probe-poisons-a-dry-run-sink` | mended, or narrowed to another case: [journal](bugs/probe-poisons-a-dry-run-sink.md) |
| Found in landing 3 | | `redirect-waits-for-hung-close` | mended, or narrowed to another case: [journal](bugs/redirect-waits-for-hung-close.md) |
| Found in landing 3 | | `pseudonyms-leave-decimal-keys` | mended, or narrowed to another case: [journal](bugs/pseudonyms-leave-decimal-keys.md) |
| Found in landing 3 | | `replay-refuses-added-spreading` | mended, or narrowed to another case: [journal](bugs/replay-refuses-added-spreading.md) |
| Found in landing 3 | | `define-that-reads-a-file-cannot-upgrade` | mended, or narrowed to another case: [journal](bugs/define-that-reads-a-file-cannot-upgrade.md) |
| Found in landing 3 | | `own-zone-misses-date-formats` | mended, or narrowed to another case: [journal](bugs/own-zone-misses-date-formats.md) |
| Found in landing 3 | | `old-release-leaves-the-clusters-store` | mended, or narrowed to another case: [journal](bugs/old-release-leaves-the-clusters-store.md) |
| Found in landing 3 | | `keep-prints-terminal-escapes` | mended, or narrowed to another case: [journal](bugs/keep-prints-terminal-escapes.md) |
| Found in landing 3 | | `stopped-keeps-expired-logs` | mended, or narrowed to another case: [journal](bugs/stopped-keeps-expired-logs.md) |
| Found in landing 3 | | `abandoned-pages-shut-the-console` | mended, or narrowed to another case: [journal](bugs/abandoned-pages-shut-the-console.md) |
| Found in landing 3 | | `short-cut-drops-spread-totals` | mended, or narrowed to another case: [journal](bugs/short-cut-drops-spread-totals.md) |
| Found in landing 3 | | `unsigned-numbers-are-negative` | mended, or narrowed to another case: [journal](bugs/unsigned-numbers-are-negative.md) |
| Found in landing 3 | | `spread-window-waits-for-an-idle-one` | mended, or narrowed to another case: [journal](bugs/spread-window-waits-for-an-idle-one.md) |
| Found in landing 3 | | `pseudonyms-leave-a-spread-windows-number` | mended, or narrowed to another case: [journal](bugs/pseudonyms-leave-a-spread-windows-number.md) |
| Found in landing 3 | | `caught-refusal-lets-changed-keys-through` | mended, or narrowed to another case: [journal](bugs/caught-refusal-lets-changed-keys-through.md) |
| Found in landing 3 | | `date-format-subclass-throws` | mended, or narrowed to another case: [journal](bugs/date-format-subclass-throws.md) |
| Found in landing 3 | | `upgrade-check-reads-the-callers-files` | mended, or narrowed to another case: [journal](bugs/upgrade-check-reads-the-callers-files.md) |
| Found in landing 3 | | `fixs-new-constant-gets-the-nodes-zone` | mended, or narrowed to another case: [journal](bugs/fixs-new-constant-gets-the-nodes-zone.md) |
| Found in landing 3 | | `replay-fails-during-a-rebuild` | mended, or narrowed to another case: [journal](bugs/replay-fails-during-a-rebuild.md) |
| Found in landing 3 | | `newly-hot-key-leaves-the-chain` | mended, or narrowed to another case: [journal](bugs/newly-hot-key-leaves-the-chain.md) |
| Found in landing 3 | | `bounded-cache-is-barred` | mended, or narrowed to another case: [journal](bugs/bounded-cache-is-barred.md) |
| Found in landing 3 | | `short-idle-cuts-the-grace` | mended, or narrowed to another case: [journal](bugs/short-idle-cuts-the-grace.md) |
| Found in landing 3 | | `destroyed-copy-behind-a-busy-reader` | mended, or narrowed to another case: [journal](bugs/destroyed-copy-behind-a-busy-reader.md) |
| Found in landing 3 | | `late-group-topic-drops-the-offsets` | mended, or narrowed to another case: [journal](bugs/late-group-topic-drops-the-offsets.md) |
| Found in landing 3 | | `woken-task-moves-the-group-back` | mended, or narrowed to another case: [journal](bugs/woken-task-moves-the-group-back.md) |
| Found in landing 3 | | `wait-begun-in-a-restart-gives-up` | mended, or narrowed to another case: [journal](bugs/wait-begun-in-a-restart-gives-up.md) |
| Found in landing 3 | | `logging-dry-run-sink-stops` | open: case `logging-dry-run-sink-stops.sh`, [journal](bugs/logging-dry-run-sink-stops.md) |
| Found in landing 3 | | `skip-on-the-leader-goes-unnoticed` | mended, or narrowed to another case: [journal](bugs/skip-on-the-leader-goes-unnoticed.md) |
| Found in landing 3 | | `status-names-one-stopped-output` | mended, or narrowed to another case: [journal](bugs/status-names-one-stopped-output.md) |
| Found in landing 3 | | `large-part-is-shared` | open then, and [mended since](making-records-again.md), [journal](bugs/large-part-is-shared.md) |
| Found in landing 3 | | `partly-taken-block-has-no-checksum` | mended, or narrowed to another case: [journal](bugs/partly-taken-block-has-no-checksum.md) |
| Found in landing 3 | | `sublist-is-not-copied` | mended, or narrowed to another case: [journal](bugs/sublist-is-not-copied.md) |
| Found in landing 3 | | `definitions-share-their-classes` | mended, or narrowed to another case: [journal](bugs/definitions-share-their-classes.md) |
| Found in landing 3 | | `upgrade-check-uses-the-commands-zone` | mended, or narrowed to another case: [journal](bugs/upgrade-check-uses-the-commands-zone.md) |
| Found in landing 3 | | `ignored-getter-is-published` | mended, or narrowed to another case: [journal](bugs/ignored-getter-is-published.md) |
| Found in landing 3 | | `kotlin-unsigned-numbers-are-negative` | mended, or narrowed to another case: [journal](bugs/kotlin-unsigned-numbers-are-negative.md) |
| Found in landing 3 | | `kotlin-object-loses-its-identity` | mended, or narrowed to another case: [journal](bugs/kotlin-object-loses-its-identity.md) |
| Found in landing 3 | | `kotlin-zero-default-is-missing` | mended, or narrowed to another case: [journal](bugs/kotlin-zero-default-is-missing.md) |
| Found in landing 3 | | `lombok-builder-default-becomes-null` | mended, or narrowed to another case: [journal](bugs/lombok-builder-default-becomes-null.md) |
| Found in landing 3 | | `idle-window-with-two-readers-in-line` | mended, or narrowed to another case: [journal](bugs/idle-window-with-two-readers-in-line.md) |
| Found in landing 3 | | `timers-behind-a-join-depend-on-speed` | mended, or narrowed to another case: [journal](bugs/timers-behind-a-join-depend-on-speed.md) |
| Found in landing 3 | | `window-behind-timers-depends-on-speed` | mended, or narrowed to another case: [journal](bugs/window-behind-timers-depends-on-speed.md) |
| Found in landing 3 | | `kept-tests-share-a-zone` | open: case, [journal](bugs/kept-tests-share-a-zone.md) |
| Found in landing 3 | | `calendar-zone-of-shell-is-stored` | mended, or narrowed to another case: [journal](bugs/calendar-zone-of-shell-is-stored.md) |
| Found in landing 3 | | `idle-window-holds-a-reader-with-its-own-input` | open: [mended since](bugs/idle-window-holds-a-reader-with-its-own-input.md), [journal](bugs/idle-window-holds-a-reader-with-its-own-input.md) |
| Found in landing 3 | | `step-of-its-own-makes-timers-depend-on-speed` | open, as its fix was undone: [mended since](bugs/step-of-its-own-makes-timers-depend-on-speed.md), [journal](bugs/step-of-its-own-makes-timers-depend-on-speed.md) |
| Found in landing 3 | | `try-of-a-shorter-lag-gives-an-old-watermark` | mended in landing 4, or narrowed to another case: [journal](bugs/try-of-a-shorter-lag-gives-an-old-watermark.md) |
| Found in landing 3 | | `digest-is-ignored-once-the-name-is-reused` | open: since [fixed](file-ledger.md), [journal](bugs/digest-is-ignored-once-the-name-is-reused.md) |
| Found in landing 3 | | `forgotten-file-copied-back-is-read-twice` | open: since [fixed](file-ledger.md), [journal](bugs/forgotten-file-copied-back-is-read-twice.md) |
| Found in landing 3 | | `repair-brings-the-old-jar-back` | mended, or narrowed to another case: [journal](bugs/repair-brings-the-old-jar-back.md) |
| Found in landing 3 | | `repair-makes-spread-windows-results-late` | mended, or narrowed to another case: [journal](bugs/repair-makes-spread-windows-results-late.md) |
| Found in landing 3 | | `try-from-epoch-1-refuses-new-spreading` | mended, or narrowed to another case: [journal](bugs/try-from-epoch-1-refuses-new-spreading.md) |
| Found in landing 3 | | `audit-keeps-an-earlier-attempts-constant` | open: case, [journal](bugs/audit-keeps-an-earlier-attempts-constant.md) |
| Found in landing 3 | | `record-with-a-caffeine-cache-stops-a-fork` | mended, or narrowed to another case: [journal](bugs/record-with-a-caffeine-cache-stops-a-fork.md) |
| Found in landing 3 | | `table-in-a-record-is-copied-for-each` | mended, or narrowed to another case: [journal](bugs/table-in-a-record-is-copied-for-each.md) |
| Found in landing 3 | | `repair-moves-a-spread-window-too-far` | mended, or narrowed to another case: [journal](bugs/repair-moves-a-spread-window-too-far.md) |
| Found in landing 3 | | `kill-as-files-appear-stops-the-output` | mended, or narrowed to another case: [journal](bugs/kill-as-files-appear-stops-the-output.md) |
| Found in landing 3 | | `timetable-stops-a-plain-process` | mended, or narrowed to another case: [journal](bugs/timetable-stops-a-plain-process.md) |
| Found in landing 3 | | `made-key-part-hides-dropped-lines` | mended, or narrowed to another case: [journal](bugs/made-key-part-hides-dropped-lines.md) |
| Found in landing 3 | | `sound-beans-are-refused` | mended, or narrowed to another case: [journal](bugs/sound-beans-are-refused.md) |
| Found in landing 3 | | `blocked-definition-bars-its-own-upgrade` | mended, or narrowed to another case: [journal](bugs/blocked-definition-bars-its-own-upgrade.md) |
| Found in landing 3 | | `hot-exception-fails-a-test` | mended, or narrowed to another case: [journal](bugs/hot-exception-fails-a-test.md) |
| Found in landing 3 | | `repair-behind-a-join-misses-timers` | mended, or narrowed to another case: [journal](bugs/repair-behind-a-join-misses-timers.md) |
| Found in landing 3 | | `timers-before-a-window-hold-the-epoch` | open: case, [journal](bugs/timers-before-a-window-hold-the-epoch.md) |
| Found in landing 3 | | `shorter-daily-file-is-lost` | mended in landing 4, or narrowed to another case: [journal](bugs/shorter-daily-file-is-lost.md) |
| Found in landing 3 | | `process-that-reads-its-watermark-drops-all` | mended, or narrowed to another case: [journal](bugs/process-that-reads-its-watermark-drops-all.md) |
| Found in landing 3 | | `same-backup-twice-with-a-late-node-skips-input` | mended in landing 4, or narrowed to another case: [journal](bugs/same-backup-twice-with-a-late-node-skips-input.md) |
| Found in landing 3 | | `settled-restore-refuses-a-new-output` | mended in landing 4, or narrowed to another case: [journal](bugs/settled-restore-refuses-a-new-output.md) |
| Found in landing 3 | | `never-restored-pipeline-is-refused-a-new-output` | mended in landing 4, or narrowed to another case: [journal](bugs/never-restored-pipeline-is-refused-a-new-output.md) |
| Found or mended in landing 4 | | `avro-copy-that-pauses-early-is-read-twice` | mended, or narrowed to another case: [journal](bugs/avro-copy-that-pauses-early-is-read-twice.md) |
| Found or mended in landing 4 | | `copy-tears-a-result-apart` | mended, or narrowed to another case: [journal](bugs/copy-tears-a-result-apart.md) |
| Found or mended in landing 4 | | `delimited-copy-that-pauses-early-is-read-twice` | mended in landing 5, or narrowed to another case: [journal](bugs/delimited-copy-that-pauses-early-is-read-twice.md) |
| Found or mended in landing 4 | | `empty-daily-avro-file-stops-the-pipeline` | mended, or narrowed to another case: [journal](bugs/empty-daily-avro-file-stops-the-pipeline.md) |
| Found or mended in landing 4 | | `empty-enum-set-default-makes-a-bad-record` | mended, or narrowed to another case: [journal](bugs/empty-enum-set-default-makes-a-bad-record.md) |
| Found or mended in landing 4 | | `fast-broker-clock-doubles-an-epoch` | mended in landing 5, or narrowed to another case: [journal](bugs/fast-broker-clock-doubles-an-epoch.md) |
| Found or mended in landing 4 | | `file-of-0.3.0-copied-back-is-read-twice` | mended in landing 5, or narrowed to another case: [journal](bugs/file-of-0.3.0-copied-back-is-read-twice.md) |
| Found or mended in landing 4 | | `fluent-accessor-unhides-an-ignored-getter` | mended, or narrowed to another case: [journal](bugs/fluent-accessor-unhides-an-ignored-getter.md) |
| Found or mended in landing 4 | | `fork-misses-a-change-that-is-equal` | mended, or narrowed to another case: [journal](bugs/fork-misses-a-change-that-is-equal.md) |
| Found or mended in landing 4 | | `iterator-is-shared` | mended, or narrowed to another case: [journal](bugs/iterator-is-shared.md) |
| Found or mended in landing 4 | | `late-node-after-forgetting-skips-deleted-input` | mended, or narrowed to another case: [journal](bugs/late-node-after-forgetting-skips-deleted-input.md) |
| Found or mended in landing 4 | | `late-node-asks-for-a-header-only-file` | mended, or narrowed to another case: [journal](bugs/late-node-asks-for-a-header-only-file.md) |
| Found or mended in landing 4 | | `late-write-moves-the-group-back` | open then, and [mended since](kafka-group-membership.md), [journal](bugs/late-write-moves-the-group-back.md) |
| Found or mended in landing 4 | | `overdue-timer-makes-windows-depend-on-speed` | open: [mended since](bugs/overdue-timer-makes-windows-depend-on-speed.md), [journal](bugs/overdue-timer-makes-windows-depend-on-speed.md) |
| Found or mended in landing 4 | | `race-decides-what-a-fork-shares` | mended, or narrowed to another case: [journal](bugs/race-decides-what-a-fork-shares.md) |
| Found or mended in landing 4 | | `redirect-hides-earlier-gaps-from-find` | open: case `redirect-hides-earlier-gaps-from-find.sh`, [journal](bugs/redirect-hides-earlier-gaps-from-find.md) |
| Found or mended in landing 4 | | `restart-stops-a-moved-output` | mended, or narrowed to another case: [journal](bugs/restart-stops-a-moved-output.md) |
| Found or mended in landing 4 | | `result-walks-its-catalogue-for-each-record` | mended, or narrowed to another case: [journal](bugs/result-walks-its-catalogue-for-each-record.md) |
| Found or mended in landing 4 | | `sigterm-waits-out-held-logs` | mended, or narrowed to another case: [journal](bugs/sigterm-waits-out-held-logs.md) |
| Found or mended in landing 4 | | `silent-caller-is-kept-for-20-s` | no bug: [journal](bugs/silent-caller-is-kept-for-20-s.md) |
| Found or mended in landing 4 | | `static-table-is-copied-for-each-record` | mended, or narrowed to another case: [journal](bugs/static-table-is-copied-for-each-record.md) |
| Found or mended in landing 4 | | `step-back-forgets-a-waiting-file` | mended, or narrowed to another case: [journal](bugs/step-back-forgets-a-waiting-file.md) |
| Found or mended in landing 4 | | `step-changes-state-that-is-set-after-the-emit` | open then, and [mended since](making-records-again.md), [journal](bugs/step-changes-state-that-is-set-after-the-emit.md) |
| Found or mended in landing 4 | | `told-mark-outlives-the-pipeline` | mended, or narrowed to another case: [journal](bugs/told-mark-outlives-the-pipeline.md) |
| Found or mended in landing 4 | | `unsigned-arrays-and-bytes-are-signed` | mended, or narrowed to another case: [journal](bugs/unsigned-arrays-and-bytes-are-signed.md) |
| Found or mended in landing 4 | | `upgrade-from-0.3.0-stops-a-moved-output` | open: case `upgrade-from-0.3.0-stops-a-moved-output.sh`, [journal](bugs/upgrade-from-0.3.0-stops-a-moved-output.md) |
| Found during the round | | `aborted-upload-behind-a-reader` | open then, and [since shown to have no fix](restores.md) |
| Found during the round | | `accepted-logs-delay-records` | open: [mended later](bugs/accepted-logs-delay-records.md) |
| Found during the round | | `cache-in-a-static-final-map-is-torn` | open then, and [mended since](making-records-again.md) |
| Found during the round | | `destroyed-copy-at-the-instant-of-its-rename` | open: case `destroyed-copy-at-the-instant-of-its-rename.sh` |
| Found during the round | | `fork-cuts-a-view-from-its-collection` | open then, and [mended since](making-records-again.md) |
| Found during the round | | `fork-shares-a-builder-in-a-char-sequence` | mended in landing 5, or narrowed to another case: [journal](bugs/fork-shares-a-builder-in-a-char-sequence.md) |
| Found during the round | | `iterator-of-a-stream-is-shared` | open then, and [mended since](making-records-again.md) |
| Found during the round | | `late-cache-is-copied-without-its-lock` | open then, and [mended since](making-records-again.md) |
| Found during the round | | `late-node-skips-a-file-whose-name-was-used-again` | open: case `late-node-skips-a-file-whose-name-was-used-again.sh` |
| Found during the round | | `late-table-is-copied-for-each-record` | open then, and [mended since](making-records-again.md) |
| Found during the round | | `made-key-hides-dropped-lines` | open: case `made-key-hides-dropped-lines.sh` |
| Found during the round | | `other-writers-batch-outgrows-the-quota` | open then, and [mended since](kafka-intents.md) |
| Found during the round | | `restore-without-any-note-skips-deleted-input` | open: case `restore-without-any-note-skips-deleted-input.sh` |
| Found during the round | | `slow-s3-rename` | open, and since [proved impossible](file-ledger.md) |
| Found during the round | | `step-changes-state-through-a-list` | open then, and [mended since](making-records-again.md) |
| Found in landing 4 | | `tie-behind-a-table-is-cut` | open then, and [mended since](making-records-again.md), [journal](bugs/table-hides-a-results-tie.md) |
| Found in landing 4 | | `array-in-a-result-hides-a-tie` | open then, and [mended since](making-records-again.md), [journal](bugs/table-hides-a-results-tie.md) |
| Found in landing 4 | | `long-result-hides-a-tie` | open then, and [mended since](making-records-again.md), [journal](bugs/table-hides-a-results-tie.md) |
| Found in landing 5 | | `added-record-in-time-order-takes-a-uuid` | open: case `added-record-in-time-order-takes-a-uuid.sh`, [journal](bugs/added-record-in-time-order-takes-a-uuid.md) |
| Found in landing 5 | | `added-record-takes-the-next-ones-uuid` | mended, or narrowed to another case: [journal](bugs/added-record-takes-the-next-ones-uuid.md) |
| Found in landing 5 | | `backup-of-a-running-store-cannot-run` | open: case `backup-of-a-running-store-cannot-run.sh`, [journal](bugs/backup-of-a-running-store-cannot-run.md) |
| Found in landing 5 | | `chain-drops-all-behind-an-added-operator` | mended, or narrowed to another case: [journal](bugs/chain-drops-all-behind-an-added-operator.md) |
| Found in landing 5 | | `chain-mixes-up-channels-after-a-union` | mended, or narrowed to another case: [journal](bugs/chain-mixes-up-channels-after-a-union.md) |
| Found in landing 5 | | `changed-total-field-passes-upgrade` | mended, or narrowed to another case: [journal](bugs/changed-total-field-passes-upgrade.md) |
| Found in landing 5 | | `copy-reorders-a-hash-map` | mended, or narrowed to another case: [journal](bugs/copy-reorders-a-hash-map.md) |
| Found in landing 5 | | `csv-object-with-an-unended-row-is-read-twice` | mended, or narrowed to another case: [journal](bugs/csv-object-with-an-unended-row-is-read-twice.md) |
| Found in landing 5 | | `delimited-file-of-the-last-build-is-read-twice` | mended, or narrowed to another case: [journal](bugs/delimited-file-of-the-last-build-is-read-twice.md) |
| Found in landing 5 | | `failed-call-hides-a-restore` | mended, or narrowed to another case: [journal](bugs/failed-call-hides-a-restore.md) |
| Found in landing 5 | | `fast-broker-clock-doubles-an-epoch-of-0.3.0` | open then, and [mended since](kafka-intents.md) |
| Found in landing 5 | | `fast-broker-clock-repeats-compacted-records` | open then, and [mended since](kafka-intents.md) |
| Found in landing 5 | | `file-deleted-under-0.3.0-copied-back-is-read-twice` | open: since [fixed](file-ledger.md), [journal](bugs/file-deleted-under-0.3.0-copied-back-is-read-twice.md) |
| Found in landing 5 | | `find-takes-lost-history-for-a-gap` | open: case `find-takes-lost-history-for-a-gap.sh`, [journal](bugs/find-takes-lost-history-for-a-gap.md) |
| Found in landing 5 | | `fork-after-restore-repeats-lost-fork` | mended, or narrowed to another case: [journal](bugs/fork-after-restore-repeats-lost-fork.md) |
| Found in landing 5 | | `fork-repeats-a-lost-fork-that-republished` | open: case `fork-repeats-a-lost-fork-that-republished.sh` |
| Found in landing 5 | | `fork-reuses-record-ids` | mended, or narrowed to another case: [journal](bugs/fork-reuses-record-ids.md) |
| Found in landing 5 | | `half-written-epoch-hides-a-restore` | open: case `half-written-epoch-hides-a-restore.sh`, [journal](bugs/half-written-epoch-hides-a-restore.md) |
| Found in landing 5 | | `hold-up-shows-a-secret` | mended, or narrowed to another case: [journal](bugs/hold-up-shows-a-secret.md) |
| Found in landing 5 | | `ignored-field-still-published` | open: case `ignored-field-still-published.sh`, [journal](bugs/ignored-field-still-published.md) |
| Found in landing 5 | | `late-node-repeats-an-epoch-whose-note-is-swept` | open then, and [mended since](kafka-intents.md), [journal](bugs/late-node-repeats-an-epoch-whose-note-is-swept.md) |
| Found in landing 5 | | `long-first-line-of-0.3.0-is-read-twice` | mended, or narrowed to another case: [journal](bugs/long-first-line-of-0.3.0-is-read-twice.md) |
| Found in landing 5 | | `lookup-outage-makes-dead-letters` | mended, or narrowed to another case: [journal](bugs/lookup-outage-makes-dead-letters.md) |
| Found in landing 5 | | `near-url-of-a-store-becomes-a-folder` | open: case `near-url-of-a-store-becomes-a-folder.sh`, [journal](bugs/near-url-of-a-store-becomes-a-folder.md) |
| Found in landing 5 | | `negative-timestamp-becomes-none` | mended, or narrowed to another case: [journal](bugs/negative-timestamp-becomes-none.md) |
| Found in landing 5 | | `new-object-with-an-unended-row-is-held` | open: since [fixed](file-ledger.md), [journal](bugs/new-object-with-an-unended-row-is-held.md) |
| Found in landing 5 | | `node-stops-before-its-uploads` | mended, or narrowed to another case: [journal](bugs/node-stops-before-its-uploads.md) |
| Found in landing 5 | | `odd-scheme-becomes-a-folder` | mended, or narrowed to another case: [journal](bugs/odd-scheme-becomes-a-folder.md) |
| Found in landing 5 | | `one-keys-timers-hold-the-epoch` | open: case, [journal](bugs/one-keys-timers-hold-the-epoch.md) |
| Found in landing 5 | | `published-idle-window-holds-later-windows` | open: [case](../faults/known/time-fixes/published-idle-window-holds-later-windows.sh) |
| Found in landing 5 | | `redirect-after-restore-refuses-a-repeat` | open: case `redirect-after-restore-refuses-a-repeat.sh`, [journal](bugs/redirect-after-restore-refuses-a-repeat.md) |
| Found in landing 5 | | `refused-epoch-is-said-to-be-published` | mended, or narrowed to another case: [journal](bugs/refused-epoch-is-said-to-be-published.md) |
| Found in landing 5 | | `repair-cannot-pass-an-outage-of-0.3.0` | open: case, [journal](bugs/repair-cannot-pass-an-outage-of-0.3.0.md) |
| Found in landing 5 | | `repair-does-not-pace-added-records-after-waking` | open: case `repair-does-not-pace-added-records-after-waking.sh`, [journal](bugs/repair-does-not-pace-added-records-after-waking.md) |
| Found in landing 5 | | `repair-does-not-wait-for-the-table` | mended, or narrowed to another case: [journal](bugs/repair-does-not-wait-for-the-table.md) |
| Found in landing 5 | | `repair-drops-mended-dead-letters` | mended, or narrowed to another case: [journal](bugs/repair-drops-mended-dead-letters.md) |
| Found in landing 5 | | `repair-keeps-loss-of-0.3.0` | mended, or narrowed to another case: [journal](bugs/repair-keeps-loss-of-0.3.0.md) |
| Found in landing 5 | | `repair-keeps-wrong-watermark` | mended, or narrowed to another case: [journal](bugs/repair-keeps-wrong-watermark.md) |
| Found in landing 5 | | `repair-leaves-a-row-that-repeats-a-false-header` | open: case, [journal](bugs/repair-leaves-a-row-that-repeats-a-false-header.md) |
| Found in landing 5 | | `repair-reads-csv-without-its-header` | mended, or narrowed to another case: [journal](bugs/repair-reads-csv-without-its-header.md) |
| Found in landing 5 | | `repair-runs-without-an-added-input` | mended, or narrowed to another case: [journal](bugs/repair-runs-without-an-added-input.md) |
| Found in landing 5 | | `replay-ignores-a-new-header` | open: case, [journal](bugs/replay-ignores-a-new-header.md) |
| Found in landing 5 | | `second-fork-in-a-moved-folder-stops` | open: case `second-fork-in-a-moved-folder-stops.sh`, [journal](bugs/second-fork-in-a-moved-folder-stops.md) |
| Found in landing 5 | | `shorter-csv-object-is-never-read` | mended, or narrowed to another case: [journal](bugs/shorter-csv-object-is-never-read.md) |
| Found in landing 5 | | `sink-that-counts-loses-after-restore` | mended, or narrowed to another case: [journal](bugs/sink-that-counts-loses-after-restore.md) |
| Found in landing 5 | | `skipping-parallel-sink-stops-for-good` | mended, or narrowed to another case: [journal](bugs/skipping-parallel-sink-stops-for-good.md) |
| Found in landing 5 | | `tombstones-keep-own-source-awake` | open: [mended since](bugs/tombstones-keep-own-source-awake.md), [journal](bugs/tombstones-keep-own-source-awake.md) |
| Found in landing 5 | | `total-with-io-refuses-other-operators` | open: case, [journal](bugs/total-with-io-refuses-other-operators.md) |
| Found in landing 5 | | `try-adds-records-before-an-empty-task-has-spoken` | mended, or narrowed to another case: [journal](bugs/try-adds-records-before-an-empty-task-has-spoken.md) |
| Found in landing 5 | | `unchanged-total-is-refused` | open: case, [journal](bugs/unchanged-total-is-refused.md) |
| Found in landing 5 | | `wide-chain-across-rescale-loses-new-keys` | mended, or narrowed to another case: [journal](bugs/wide-chain-across-rescale-loses-new-keys.md) |
