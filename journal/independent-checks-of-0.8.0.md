# Independent checks of 0.8.0

A model that wrote none of the code, tests or arguments made these checks. It read each change up to cd316a39b. It ran eight of the unit tests, which passed, and two small pipelines, all at 011b2947d.
It did not run `SharedKeysTest`, `KeyContestTest`, `RestartedStampsModelTest`, the tests that need Kafka, the fault campaign or the check of promises, and it did not break the product to see a test fail.

## Changed tests

| Test or check | Is it as strict as before? |
|---|---|
| The `flink` scenario of `faults/promises` | **No, it was eased.** It required a plain upgrade to pass, as it does on 0.7.0. It now requires the refusal, which is a known issue, and goes on with `--keep-state` for both operators. So it misses a hosted upgrade that asks needlessly, and would fail if that were mended. The test was not wrong, and this easing was undone once before. It does test an upgrade under faults again, and still checks the output. |
| `RunningClockTest` | **No.** It required a clock that had never stood. It now allows almost all of the time before the first fault, and retries until one interval loses nothing. So it misses a clock that stands needlessly at the start, or only now and then. |
| `EarlierRowsTest` | It is new since 0.7.0, and **weaker than it first was.** Its model sets `sink.shared`, so it misses a needless question or a wrong row without that option. `DividedTablesModelTest` covers part of that. Two checks of the order of messages are gone, and a filter in doubt must now ask where it had to spare the row. It is stricter about terse folders and the move to version 3. |
| `BehindIT` | **Slightly less.** It accepts "by up to", so it misses a page that wrongly says that the watermark stands after a change of leader, and so gives no trend. The amount is checked as before. |
| `FleetScaleTest` | **In part.** Its bound after a silent loss fell from 12 to 7 s, and the run took 4.8 s. It no longer times moves, so it misses tasks that still move after the bound. |
| The killed broker in `faults/promises` | **The change is right, and slightly less strict.** The outage now lasts until the broker answers, which took 13 s in the one run. A restart or a wait in that time is excused, for up to 60 s. The limit of 150 s still counts from the start of the process. |
| `Example` | It is a fair change. Half of the runs now wait for their table, as the default does, so half as many race it. |
| `DividedTablesModelTest` | It is new, and has only grown. CI runs 19 of its 56 scripts with one seed. Where two queries give a key it accepts either row, and its last shape expects the move to be refused. |
| `RestartedStampsModelTest` | Yes, the earlier kinds keep their seeds. The four new kinds run without moves, with which they fail. One expected failure shows that. |
| `MovedFilesTest` | Yes, but for files that are all made within one tick of the clock. Those look like a file system with no times of birth, which may be why it once failed. |
| `Orders` | Yes. It allows the pair of entries that counts a second stop, and still requires an open and current request for it. |
| `ScriptKeysTest` | Yes, it only gained cases. A nested key may now be refused after the search and not before it. |
| `SharedKeysTest` | Yes. Two rows now expect reading positions where they expected none, which is the safer answer. |
| `KeyContestTest` | Yes. It gives no row a timer's time, so its random model does not cover the new comparison. |
| `Restarts`, `NumberedOutput`, `WakingBehindAStepTest` | They are stricter. A move onto a node that is long dead excuses no restart, the longer timeouts for connections are gone, and the test now runs with moves, though its readers stay put. |
| `RepairsIT`, `RewindIT`, `KafkaIT`, `SharedKeysModelTest`, `World` | Yes. They gained cases and hooks. `RewindIT` still raises a cluster to its own level, and `World` gives a wide pipeline enough groups of keys. |

## Arguments

| Wrong result | Verdict |
|---|---|
| [Timeouts depend on reading speed](timeouts-and-defaults.md) (C11) | **It is sound for merged input, but a fix is left for one partition,** which it does not discuss. One file of 10,000 ordered pings gave 2,282 timeouts at both speeds, with one task and a lag of 50 ms. With a tenth of its lines out of place by 7 ms, it gave 239 and 254 as a backlog, and 1,467 at 1,000 lines a second. No line was late. The source knows the exact watermark at each line, so it could stamp those too. The manual admits this, but the known issues have no row for it. |
| [The node's zone, and a function's fields](timeouts-and-defaults.md) (C24) | **Fixes are left.** One is the design that the argument ends with. Its claim that an event with two zones would not replay did not hold: a pipeline that set Oslo on a node in Tokyo printed both, and `audit` found it identical in Tokyo and in Lima. That run also shows that a zone set in `define` does not reach `Date.toString` or `Timestamp`. For fields, nobody weighed keeping such a task from moving by itself, which would lose them only where Flink does. The known issues have no row for either. |
| [Replayed code reads any file](bugs/replayed-code-reads-local-files.md) (K82) | It is sound for code that means to pry, which only a sandbox stops. For other code it is a choice. Recording the paths that production read is left to try. Leaving old tests unconfined is a choice too. |
| [A change after a `put`](bugs/change-after-a-put-is-lost.md) | It is sound. The two programs make the same calls and need opposite answers. It does not cover the change that the garbage collector loses, where the obstacle is cost. |
| [A finished pipeline bars the next](bugs/divided-tables-lose-or-keep-rows.md) | It is sound that `submit` can't tell. Letting the second run, and asking before its first deletion, is left to try. |
| [A hosted `Row` as a key](bugs/hosted-row-changes-its-key-and-loses-its-names.md) | It is sound for stored keys. For new operators the mark in the plan is left, as it says. |
| [An expired pipeline's slot](bugs/expired-pipeline-kept-its-slot.md) | It is sound for a restored pipeline. For an absent server, keeping only the cursor and trying again is left, since that keeps no records. |
| [Timers' rows](bugs/earlier-timers-row-wins.md), and [an idle task that moves](bugs/idle-task-that-moves-costs-timeouts.md) | Neither claims that no fix exists, and each names one. The known issues leave out clock timers, several spellings, and rows that a barrier puts an epoch later. |
| [An idle input after a restart, with clock timers](bugs/idle-input-costs-timeouts-after-a-restart.md) | It is sound that the wait gives false alarms. Exempting only the pipelines whose clock timers the wait can delay is left. Partitions that share a task have no argument. |
| [An added field asks](bugs/added-field-or-constant-was-refused.md) | It was a real attempt, and undoing it was right, since it let changed keys through. |
| [A dump under `UNION ALL`](../faults/known/sql/union-with-a-dump-keeps-deleted-rows.sh) | Its only paragraph, which said that no fix was tried, has since been deleted from [its file](bugs/wrong-inserts-were-merged.md). A fix is left, which is to store each row's branch. Until then the script could be refused, since `scan.after` shows that the stream follows the dump. |
| [A Parquet map that is read as a row](bugs/parquet-json-and-maps-were-refused-or-misread.md) | A fix is left, under a rule of the plan. |
| [What merged `INSERT`s leave undecided](bugs/merged-inserts-let-an-older-row-win.md) | It admits that a row which has left can stay, if a change is an hour behind. That has no argument, and no row in the known issues. |

## Known issues with neither an attempt nor an argument

Some of these say what a fix would need, which is neither. The journal was searched by words, so an entry may have been missed.

- **Class A, whole rows:** the dump under `UNION ALL`; the Parquet map that is read as a row; the idle task that moves; a `Row` as the key of a new operator; and the false differences over epochs of 0.6.0, which also have no case.
- **Class A, parts of rows:** at plan version 1, the deletion in a temporal join, the empty aggregate and Parquet's text; before version 3, the repeated header and the fraction in a join's key, a list or `BETWEEN`; the timers' rows that still go by position; and an idle partition that shares its task.
- **Class B:** deployed code that reads the secret, and tokens that never expire. The journal lists both as left to try.
- **Class C, whole rows:** the expression behind a join.
- **Class C, parts of rows:** a rotated log that is compressed with unread lines; slow timers while their task moves; and the leader's 40 bytes for each line of several spellings.
