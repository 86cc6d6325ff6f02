# Old news of a full store sheds many short epochs

**Fixed,** at first only for a store that had held up a commit for long. The test is `StorageTest.captureIsBackWithinTwoEpochsOfAFullStoreGettingRoom`.

**Symptom.** `faults/run pressure full_s3` once took three epochs to record again, against a limit of two. `full_directory` [once took nine](../checks-of-the-contracts.md).

**Cause.** We first suspected the new uploads, but slow logs make captures late, and not gaps. News of a refusal goes on reaching a leader for about 2.5 s, and longer if the write of its reserve was refused too. Until then it sheds epochs, and forfeits the open one.
That is at most two epochs of 2 s. But the scenario's store stays full for just over 20 s, which is about when `OverfullEpoch` may roll back the open epoch and shorten the next ones to a quarter or less. One of our two runs showed that rollback.
The simulation then fails with epochs of 250 ms and of 1 s. Release 0.6.0 has the same code. The failed runs' logs are gone, so this is the likeliest cause and not a proven one.

**Fix.** A commit that has waited for longer than the news echoes was not helped by giving up logs, so it shows that room has come from elsewhere. The leader then ignores the news until that ends, a log or a change is refused, or records wait again.

**What failed.** The first rule believed any two commits in a row. On a store that stays nearly full, it records again too soon, and the logs take the room of the next checkpoint.

| Commits in 120 simulated seconds of 250 ms epochs, by the room that is left | −30 kB | 0 | 2 kB | 30 kB | 100 kB |
|---|---|---|---|---|---|
| Before | 318 | 231 | 385 | 337 | 309 |
| Any two commits | 209 | 135 | 190 | 208 | 209 |
| A commit that waited long | 318 | 231 | 385 | 330 | 309 |

So after a short wait, short epochs were still shed for as long as the news lasted.

`full_directory` then missed in just that way, at 2f0eaec6, with nine gaps. Its logs were kept. The rollback freed enough for a few commits, the store was full again two seconds later, and space was freed just after that. So the last wait was short, and so were the epochs.
That confirms the cause of this scenario's misses in earlier releases. A write that probes for room could tell old news from new, but we feared that it would take the room of the next checkpoint.

**The second fix** is that write. While short epochs are shed, `RoomProbe` follows each commit with an object as large as two recorded epochs, of 32 MiB at most, and deletes it at once. If it lands, the news is old.
Dating each refusal would not do, since a commit that lands later shows no room for logs. That was the rule that failed above. The test's three rows with a short wait failed without the probe.

**Cost.** On a store that stays nearly full, recording starts sooner after each eviction, and so fills it more often. Five simulated runs of 120 s with 250 ms epochs had 392 to 403 commits, where they had had 413 to 426.
