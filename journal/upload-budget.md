# One budget for logs in flight

Release 0.8.0 split this budget in two, and mended the two bugs at the end of this page with [receipts](receipts-for-logs.md).

## The problem

[Each bug of the uploads](upload-back-off.md) had added a rule: a window, a hold, a rest, a probe, an allowance, and an exemption for bounded input. A log had to pass seven conditions, and three bugs were open:
[a distant store](bugs/logs-for-a-distant-store-delay-records.md), [slow writes](bugs/slow-requests-starve-the-logs.md) and [a bounded job](bugs/bounded-job-has-gaps-on-a-slow-disk.md). The rules lived among threads, so each could be tested only alone.

## The design

`UploadSchedule` has the five rules, and no threads. `SimulatedLink` runs it for several nodes on a link that serves bytes in order or in turns, and `UploadScheduleTest` has each old bug. [The manual](../docs/internals/storage.md#when-the-store-cant-keep-up) states the rules.

Flow control is as short to state. A queue, a read or a slice of timers holds the work of the last horizon. Beyond a node's credit only a quarter of that counts. In a chain that work is averaged over one horizon for each queue.
On a slow link the horizon is two round trips, and a queue may hold twice what the chain's last one has just taken. An epoch whose records turn slow after they have queued runs again with short queues.

| | Lines | Named numbers | Inline numbers but 0 and 1 |
|---|---|---|---|
| Uploads, before | 1,226 | 39 | 18 |
| Uploads, after | 1,017 | 19 | 6 |
| Flow control, before | 1,178 | 26 | 18 |
| Flow control, after | 1,199 | 28 | 16 |

Uploads are the package `store.upload` but its interface, and `RecordingPolicy`. Flow control is `Caution`, `Credit`, `CreditAccount`, `EarnedCredit`, `RecentWork`, `QueueLimit`, `SendingEnd`, `Outlet`, `Senders`, `Swamping`, `ReadSizes` and `TimerSlices`.

**The aim was a third of the numbers, and it was missed.** Flow control lost its second estimator, `EarnedCredit`, but gained the rule for distant chains. Nine of its named numbers are those of `Swamping` and `Caution`, which can go only once a barrier passes queued records for every kind of input.

## The trade that can't be avoided

A node that logs 4.5 MB/s to a store that answers after 300 ms keeps up only with 1.35 MB in flight. If the link then narrows to 200 kB/s and serves in order, it hears nothing for 300 ms, and those bytes take 6.75 s. With 2 s epochs, no sender can both keep up there and keep the promise.
The promise allows gaps and forbids the delay, so the budget stops at 256 KiB for each second of an epoch unless logs land within a 12th of it.

| 2 s epochs, 300 ms a write, almost no state or output | Logs that land | Pause of output as the link narrows |
|---|---|---|
| No capture | | 3 s |
| Before | All | 24 s |
| After | About 1.7 MB/s | 6.0 s |

So such a pipeline's captures now fall behind on a healthy store, where they did not. Epochs of 5 s end that, and with the default of 30 s it needs writes of over 2.5 s. `LogBudget.PROMPT_PART` sets the trade.
Some assumption about the link [is always needed](logs-in-flight.md), and the manual gives this one.

## What failed on the way

The waits are the longest of a record, in the simulation, with 2 s epochs.

| Try | What happened |
|---|---|
| The budget grows with any log that is not late | It went on growing as the link narrowed: 7.6 s against 2.1 s with no logs. Now only a log that beats a usual commit makes it grow. |
| Each commit that ends a pause becomes the usual one | A late commit makes a long epoch, whose state excused the next: 6.1 s under a throttle, against 3.5 s. Large state now excuses half an epoch at most. |
| The usual commit is only ever the quickest | A store whose answers went from 4 to 800 ms starved the logs, since nothing was late, and nothing beat the old commit. |
| The last commit, the quicker of the last two, or twice the quickest log in its place | Logs inflate each of those, and then earn more: 9.7, 7.7 and 9.0 s on the distant link. Only a commit with no log in its way can be trusted, so logs that stay slow pause for one. |
| Logs go as soon as their node's own state has landed | They took the link from other nodes' state. `faults/run pressure throttled` missed with 4.3 s, on cores that were also compiling. After slow, large state they now wait for the commit, which halves their share under that throttle. |
| Patience is half an epoch, whatever a commit takes | On real processes with writes of 1.1 s, a commit that waited behind one other write was late, and logs paused again and again. The simulation had not shown that. |
| 288 KiB for each second of an epoch and its commit | The real case paused for 7 s, as publishing takes several more round trips than the simulation's commit. |

The two constants that bound the budget for a distant store were chosen with these cases in view, and the distant case is right with little to spare.

## What the fourth landing left open

Two fault runs had failed with these uploads, and we weighed going back to the old ones. But the likeliest cause of each is in 0.6.0 too: [writes that hang](bugs/hung-writes-hold-back-the-logs.md), and [old news of a full store](bugs/old-news-of-a-full-store-sheds-short-epochs.md).
Both are mended, as is [a third bug](bugs/idle-neighbour-starves-the-logs.md), which was new. So the budget stays. Two bugs are open, and each figure is one run on two cores.

| Case in `faults/known/links` | 0.6.0 | Now | Its control |
|---|---|---|---|
| `logs-delay-short-epochs`: the pause of output, with 500 ms epochs | 6.8 s | 3.3 s | 0.5 s, with no capture |
| `slow-writes-starve-heavy-logs`: captures pending, with 300 ms writes and 2 s epochs | 0 | 10 | 0, with 5 s epochs |

The first breaks the brief's fourth promise, though by less than 0.6.0 did. We did not end it by dropping `LogBudget.SHORTEST_EPOCH`. That [costs three quarters of the logs](bugs/short-epochs-starve-the-logs.md) on a healthy store, and the least budget of 128 KiB would still break the promise for the shortest epochs.
The second is worse than 0.6.0.

Both come from learning of a narrow link only by the answers to writes. A quicker sign, such as a steady trickle of small reads or the socket's own acknowledgements, could mend both for a store that is near. It was not built.
For a store that is far, [no sender can do both](limits-of-the-design.md#heavy-logs-for-a-distant-store).

These ran on four cores of a busy machine, unless the table says otherwise.

| Code | Run | Result |
|---|---|---|
| Before the mends | Round 7 of `faults/run`, ten cuts and kills on six shared cores, and `full_s3` | They held. |
| Before the mends | Those cuts and kills, and `full_s3` at 30,000 records a second, on two cores each | **Both failed,** since the pipeline never caught up. |
| After | Round 7, `full_s3`, `full_directory`, `throttled`, `no_room` and `flapping` | They held. |
| After | The three cases of the links that the budget had mended | They are right. |
| After | `outage` | **It failed,** since the backlog of 120 s was not gone in 120 s. Commits came every 2 s, at just under twice the input's rate, so it may have been short of cores. But the code from before this landing took 77 s a few minutes later, and the difference is not explained. |
