# Width and recovery on separate machines

## The questions

One machine can't answer these, since its nodes share a memory bus and a loopback, and all run at one speed.

1. Now that watermarks and credit go by the node, does each of 32 machines keep 80% of its speed in a cluster of four, with no restart, at three times Flink? If not, where does the time go?
2. With eight workers, 10 GB of state each and 70% load, is output fresh within 15 s of a power loss, and 25 s of a partition?

The first needs 32 workers, and enough servers that they limit neither shape. Sixteen servers limited eight clusters of four, so they now have four cores each.

All machines were virtual, and their traffic went through tunnels on their own cores. They differed in speed by up to a factor of two, and 1 to 17% of their time was stolen. Each figure is one run.

## Width

`bench/machines run --scans 15000000`, on workers of two cores. The two sets of machines were drawn apart, so compare only within a set.

| Set | Build and shape | Attempts | Thousand scans a second, for each machine | Engine µs a scan | Bytes sent | Received | Checked |
|---|---|---|---|---|---|---|---|
| A | `c5eaee31`, 32, profiled | 5 | 77 | 9.9 | 411 | 172 | Yes |
| A | The same, eight clusters of 4 | 4 each | 113 to 148 | 6.9 to 8.8 | 349 to 367 | 118 to 155 | No |
| A | No shifts of tasks, 32, profiled | 1 | 96 | 9.0 | 396 | 147 | No |
| A | No shifts and no heirs, 32 | 1 | 116 | 7.6 | 375 | 43 | No |
| A | Flink, 32 | | 42 | 16.2 | 482 | 161 | No |
| B | `a411040b`, 32, twice | 3, 3 | 111, 103 | 8.0, 8.1 | 391, 394 | 65, 74 | The second |
| B | The same, eight clusters of 4 | 1 to 3 | 131 to 224, with a mean of 175 | 4.6 to 7.2 | 318 to 352 | 30 to 78 | No |
| B | The same, 32, not recorded | 1 | 128 | 6.6 | 271 | 43 | No |
| B | With flushes every 128 ms, 32 | 1 | 123 | 7.1 | 372 | 51 | No |

**Every gate was missed.** Each of 32 keeps 59 to 63% of the narrow clusters' mean. Recording costs 14 to 19%, though the recorded runs also had two shifts each. Across the sets, Reprise does about 2.5 times Flink. So we did not run 64.

**Two features for recovery had made a saturated pipeline slower than in 0.4.0.** The simulation and one machine had shown neither.

- Sharing tasks by speed chased noise. The busiest of many nodes is always well over the mean, so every cluster restarted as often as the policy's rests allowed, and compiled its code again each time. Set B has the [stricter policy and kept code](heirs.md).
- Heirs fetched every run, though in a backlog most are merged away within a minute. In set B they fetch only older ones.

**We guessed that credit was the limit, and it is not.** A sample of each machine's idle time in each second shows two to four machines saturated at any moment, and the rest 30 to 60% idle. Two were slow throughout, and the others for 10 to 30 s at a time.

**Shifts still don't pay at 32.** Both runs of set B that shifted were slower than the one that did not. With two tasks of each operator on a node, one task is a quarter of its work, and a new slow machine soon takes the old one's place.

In the profiled run without shifts, tasks had 40% of the nodes' time, the optimising compiler 20%, the network's thread 14%, and flushing and compacting 8%. The compiler took 40% of the first 25 s, and still 8% after 100 s.
The network's thread had 7% in a cluster of four. Its time is spread over what each packet needs: TLS, a system call and a timer.

**Longer ticks are not proven.** [That run](paths/longer-ticks-in-a-backlog.patch) took 11% less of the engine's time, but it also happened to have no shift. It needs alternating runs with shifts off.

## Recovery

`bench/machines watch ... workers=8 state_gb=40 load=0.7 faults=2`, on workers of four cores with `--memory 2g --disk 21g`. Their disks had room for heirs only with 5 GB of state each, which is half of what the question asks.

The first run found a bug. The collector read a change that had been trimmed, and so never deleted anything again. The store was full 16 s after the fault, and the run was lost. `56ef3608` fixes that.

The second run, of `a411040b`, peaked at 7.24M events a second, and was then offered 5.07M. All 770,112 lines were right.

| Fault | First record again | First output | Oldest output | Fresh again |
|---|---|---|---|---|
| Power loss | 0.8 s | 4.4 s | 64 s at the end of the wait, and rising | Not in 120 s. It took about 6 minutes, with the machine back after 2. |
| Partition | 1.8 s | 4.1 s | 23 s | Not in 120 s, when it was 12 s old |

**Both gates were missed, and the restart is not why.** Seven machines should have done 6.3M a second, and did about 4.5M. After the partition they were 12 to 45% idle, and a fifth to a third of their time went to the kernel,
with more in the tunnels, while new heirs were fetching their runs. The rate rose to 6M once that had ended. We did not look during the power loss.

## Left to try, in order

1. Have new heirs wait for as long as the pipeline is behind, or fetch at a rate that leaves it room. They now wait 15 s.
2. Share a lost node's tasks by the survivors' measured speeds, and give a joining node its tasks by degrees. A cold one was 87% busy while six others were 50 to 75% idle.
3. Give tasks uneven ranges of keys, so that a shift can be smaller than a task. Until then, consider no shifts where a node has only a few tasks.
4. Compress state and logs where sending is dear. Of 391 bytes, 137 are output, 99 logs, 43 records for other nodes, and most of the rest is state.
5. Longer ticks in a backlog.
