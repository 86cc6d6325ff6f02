# The console called bounded input behind, and gave no reason for a new leader

**Found by** the independent check of `pages/`, by a model.

**How it showed.** Pipelines with bounded input that crashed in a loop were "behind since" unrelated times. A handover said only "its leader changed". A slow pipeline stood above crashing ones, a line was cut off in the graph, and `status` repeated a long exception for each restart.

**Cause.** A source counted as live until its task had opened it, and a crash loop is often seen in that state. The reason for a restart ignored the manifest's note that it was planned.

**Fix.** A source is live only once it is known to be, and the leader takes no reading before then. A planned change of leader says so. Pipelines with a problem come first, boxes are wider, and a reason that repeats is shortened.

**Test.** One each in `BacklogGaugeTest`, `KeepingUpTest` and `PagesTest`, which failed first.

**What failed on the way.** Without the second half of the first fix, a live input that is slow to open would have ended its spell. The fault harness knew a handover by the old words, and now takes the new ones too.

**Cost.** None.

## The steps, done again in a browser

Another model did them in Chromium, with seven pipelines on three nodes, for nine minutes.

| Step | What the pages said |
|---|---|
| 1. A script's crash | "at line 5 of the script", and `FIXED.sql`. The script's own name is only in `status`. |
| 2. The age in a crash loop | It grew with the clock. After a change of leader it fell to 3 min, where 8 was right. The manifest keeps only eight crashes, so from level 6 each now has the time of its loop's first. `FreshnessTest` failed before that. |
| 3. The age behind a slow operator | It was never too great. But it was 3 s where the untimed input had waited over 5 min. |
| 4. One output is down | "The output 'copy' lacks 63 epochs, since" the right time. The two boxes in the graph still look alike. |
| 5. A slow operator | 47 to 61 records a second, in a red box. For its first 15 s, which were one batch, the chart had 0/s. |
| 6. Bounded crash loops | None of four was behind. |
| 7. A planned change of leader | It gave its reason. We drained a node, and did not submit 16 pipelines. |
| 8. Search without captures | One note for the range. |
| 9. The smaller faults | The line fits its box, and crashes come first. `status` has a long exception in full for one restart, as well as for the problem and the crash. |

**Fixes.** Where a backlog's amount is unknown, the page and `status` say that the age leaves it out. A gauge now counts the records of the batch in hand, so a task is stuck only while none ends. Their tests, in `PagesTest` and `TaskMeterTest`, were written with them.

## Three faults in a browser

`ConsoleFaultsIT` has a frozen node, a gap from a lost node, and a store that is away. The first two gave no wrong answer. A request that goes to a node which has just frozen gets a page that names it after 6 s, and asks again.

With the store's directory moved away, Search and a key's history said "no pipeline is called 'two'". The console opened the store by its path, with no anchor. It now uses its node's store, and each page says that the directory has gone. We saw that in the browser, and did not get a result from the test without the fix.
