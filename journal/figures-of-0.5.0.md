# Taking the figures of 0.5.0

[Performance](../docs/reference/performance.md) has the results. This entry has how they were taken, and what is wrong with them.

## The problem

[The last figures](figures-before-0.5.0.md) came from several older commits. Some runs lasted 27 s, some recoveries were cut off before their check, and the cost of recording was not known.

## The six pipelines

```sh
bench/side-by-side /dev/shm/s ROUND HALF      # rounds 1 to 3, and halves 0 and 1
YARDSTICK_JAVA_OPTS='-Xms36g -Xmx36g -Xmn11g' bench/suite/run --only join --rounds 1 --seed ROUND --scale .65 --work /dev/shm/t
```

**The rise from 1.5 times Flink to 2.0 is not shown to be a gain.** The inputs are 1.4 to 2.9 times as long, so [compiling](whole-process-cpu.md) counts for less, and the old commit was not run on them.

- We aimed for runs of a little over a minute, and guessed low. Ten of the 18 in the manual's table lasted 52 to 59 s.
- Six inputs and three of Flink's heaps left 0 to 9 GB of the machine's memory free. Flink's join failed in all three rounds, and the script had cut off the reason. It ran with a larger heap on an emptier machine, so it probably lacked one or the other.
  Its two sources are not aligned, which may swell its state. Reprise's join took 3,366, 3,417 and 4,228 ns in the rounds that failed.
- **A pipeline's first run in a round was usually its slowest, by 10 to 20%.** We did not find out why. Other inputs were still being made then, and its memory was new. Flink's run was nearly always a first one.
  In the third round Reprise's was too, and the ratios were 3.2, 1.7, 2.9, 2.0 and 0.7, without the join. So the mean hardly moves.
- The same effect swamps the cost of recording. These are the shares of throughput that it took:

| Round | parcel-eta | order-ledger | visits | enrich | join | topn |
|---|---|---|---|---|---|---|
| 1, with the recorded run first | 27% | 16% | 23% | 22% | 25% | 6% |
| 2, with the other first | -3% | 10% | 0% | -2% | 13% | -15% |
| 3, with neither first | 18% | 4% | 17% | -1% | 19% | 13% |

So we then ran three pairs of `bench/run --cores 2 --drain --store minio` at once, with `--capture all` and `none`, and swapped their cores in each round. Those agree far better.
Our time limit cut off both of parcel-eta's pairs in the first round. The runs that ended took 59 to 86 s, which is about 30% longer than above, recorded or not. That was another virtual machine and a later commit.

So `3f26ae86` and `974522e3` then took turns on one more machine, with `bench/suite/run --only PIPELINE --scale 0.3 --rounds 1 -- ''`. The commits are alike, so the machines differ. Both took about twice the times of the first machine, in these shorter runs.

| CPU ns an event | `3f26ae86` | `974522e3` |
|---|---|---|
| parcel-eta | 4,589, 3,029, 2,972 | 3,100, 3,079, 2,973 |
| visits | 7,404, 6,378, 6,096 | 6,393, 6,103, 5,797 |

## Nexmark

The quiet machine can't reach Nexmark's sources, so this ran on one whose load average was 75 to 180 on 32 cores. Flink's heap went from 3.5 GB to 9, and is touched beforehand.
That probably explains why its stateful queries gained: q9 went from 19.8 to 15.2 µs, and q20 from 16.9 to 11.1. Its simple queries vary by up to three times between rounds, so the first round's 3.9 flatters Reprise.
Other work of ours shared the cores during Flink's q19 to q22 in the second round.

## The rest

```sh
bench/disturb.py ./reprise steps=kill,join,rest:15,silence,join,rest:15,kill-leader,join,rest:15,silence-leader
bench/disturb.py ./reprise steps=upgrade,rest:10,upgrade-jar,rest:10,drain,join,rest:10,rescale:16
bench/freshness.py ./reprise epochs=auto seconds=60 burst=15e6
bench/yardstick gen --out in --scans 30000000 && bench/fetch --in in
```

- **The way from a line to its replay has got slower with the cluster up.** It [took 3.6 to 4.7 s](earlier-figures.md#from-a-line-to-its-replay), and now takes about as long as with the cluster down. The two builds were not run in turn, and we have not looked for the cause.
- **The idle bill fell by only 6 to 11%,** from $7.70. `many.py` measures from 45 s after the submissions, when many publications are probably still [a pipeline's first](packs.md). The old figure was taken in the same way.
  After its kill, the median new attempt began in 2.4 to 3.1 s, and the last in 18 to 44 s. The script does not tell a restart from a move for balance.
- The slow node's figure is the last of three peaks, over seven eighths of that of `mode=even`. The first peaks were 67, 53 and 52% of that, and the second 80, 101 and 82%.
- The peaks of `disturb.py` were 3.4 to 3.5M events a second in the first round, when the cores waited 425 s for their host. They were 4.2 to 4.9M in the others.

## Not measured

Recovery with four times the state, what heirs cost, state of ten times memory beside RocksDB, sixteen warm cores, and the six pipelines on earlier releases.
