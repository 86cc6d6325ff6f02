# The baseline

Commit **2f7642b** is the first on which the whole main job was shown: a pipeline runs exactly once on several nodes with
every operator recorded, and one wrong line can be fetched, replayed with no cluster, fixed, and kept as a test. Later
commits are timed against it with `bench/run`.

The machine is a virtual 32-core Xeon with 125 GB, on Temurin 25. Each run had four cores to itself, but other work loaded
the rest of the machine (load average 45 to 106) and the same disk. The input is `bench/yardstick gen --scans 30000000`,
5 GB. Epochs are 10 s, and parallelism is 4.

## Exactly once, listed, and identical

`bench/run --in IN --cores 4 --nodes 3 --audit`, with these options. The checker passed every run, with 0 faults.

| Options | Epochs listed | Audit | Recorded events/s | Events a CPU-second | Peak RSS, MiB |
|---|---|---|---|---|---|
| | 3 of 3 | 48 tasks identical, 17 s | 1,190,554 | 345,026 | 3,040 |
| `--kill-after 13s` | 2 of 2 | 32 tasks identical, 18 s | 1,276,876 | 327,082 | 2,432 |
| `--store minio` | 3 of 3 | 48 tasks identical, 22 s | 1,205,087 | 311,688 | 3,290 |
| `--store minio --kill-after 13s` | 3 of 3 | 48 tasks identical, 23 s | 1,061,253 | 274,048 | 3,727 |

Both kills hit the pipeline's leader: on the directory in epoch 2, and on MinIO before epoch 1 had committed. MinIO had four
other cores, and its CPU is not counted. Output went to a local folder in all four runs.

## Speed

`bench/run --in IN --cores 4`, one node, in this order and then again. Every output was checked, and no run had a gap.

| Options | Events/s | A core | Events a CPU-second | Peak RSS, MiB | Timers prompt |
|---|---|---|---|---|---|
| everything recorded | 2,055,451 and 1,990,867 | 506,000 | 539,277 and 521,739 | 1,605 | 88%, 90% |
| `--capture none` | 2,371,452 and 2,363,998 | 592,000 | 622,924 and 625,652 | 1,411 | 88%, 89% |
| `--engine flink` | 1,051,156 and 1,095,690 | 268,000 | 270,051 and 280,899 | 17,143 (pre-touched) | 98% |

That is **1.9 times Flink**, against a gate of 3, and **recording costs 15%**, against a gate of 10%. Logs take 344 bytes a
scan. The first barrier took 1.7 to 2.0 s to commit. Three nodes on the same four cores reach only 59% of one node's speed.

## The rest

`mvn verify` on a fresh clone of that commit passed, with JDK 17 as the default `java`, in 6 min 18 s on 16 busy cores.

| Claim | Test |
|---|---|
| With 64 upstream tasks, two runs differ and each replays to its own; `replay --print` equals the sink's bytes | `WideMergeIT` |
| A bundle replays in another folder, with the cluster stopped and the store deleted | `WideMergeIT` |
| A changed, dropped, extra or swapped output, or a change of state alone, diverges at its own event; a flipped byte or a truncation cannot be verified | `ReplayTest` |
| The kept test passes on the fix and fails on the bug | `SkewedEtaTest`, `KeptTestCatchesTheBugTest` |
| The whole story, with a node killed | `DemoIT` |

## The attempt before

Commit a9f18ca had every feature, and its checked output was right. But with three nodes on the directory store, at a load
average of 120 to 260, it had gaps in 2 epochs of 3, and in all 3 when a node was killed. The disk was not the limit: `dd`
still wrote 985 MB/s to it, and the pipeline needed half of that. Capture had been backing off for delays that it did not
cause, which 9a9ad05 fixed. On MinIO it listed every epoch, but its audits took 52 and 98 s.
