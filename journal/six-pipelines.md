# Six pipelines beside Flink

## The problem

Reprise was timed only on two pipelines of files, for which it had been tuned. Four ordinary ones from Kafka to Kafka were compared by checksums between engines, and one of them not at all, since its output depends on how partitions merge.

## The choice

`bench/suite/run` runs all six through `bench/run`, so each variant of that works on each pipeline. An event is a pure function of the seed and its number. So partitions are filled in parallel, and a checker needs no copy of the input.
An event's id holds its number, so the checker of enrich takes only each user's order from the output, and works out the rest. Flink's output passes the same checkers.

## Figures

These are medians of three rounds, in CPU nanoseconds an event, on two cores at `--scale 0.4`. The two commits ran on different virtual machines, and the second also had ten more cores busy, so only the ratios compare.

| Pipeline | `bceff9a2` | Flink beside it | Ratio | `496ed0fd` | Flink beside it | Ratio |
|---|---|---|---|---|---|---|
| parcel-eta | 1,945 | 5,070 | 2.6 | 2,329 | 4,701 | 2.0 |
| order-ledger | 6,228 | 9,466 | 1.5 | 6,928 | 8,799 | 1.3 |
| visits | 5,232 | 10,545 | 2.0 | 4,876 | 10,505 | 2.2 |
| enrich | 4,136 | 6,865 | 1.7 | 4,172 | 6,411 | 1.5 |
| join | 4,801 | 9,539 | 2.0 | 4,938 | 9,439 | 1.9 |
| topn | 6,399 | 4,007 | 0.6 | 6,917 | 4,115 | 0.6 |

Between them came the [changes of form](changes-of-form.md), the [smaller logs](log-bytes-of-ordinary-pipelines.md), [packed maps](maps.md) and [channels by node](costs-by-node.md). Yet the geometric mean went from 1.6 to 1.5.

So `496ed0fd` also ran in turn with `aef2fc73`, an earlier commit still, on one machine at `--scale 0.2`. The four with Kafka gained in every round. The two with files lost one round of three, so their gain is within the noise.

| Pipeline | `aef2fc73` | `496ed0fd` | Gain by the medians |
|---|---|---|---|
| parcel-eta | 3,542, 2,558, 2,666 | 2,347, 2,778, 2,491 | 1.07 |
| order-ledger | 9,760, 8,043, 8,215 | 7,283, 8,428, 7,167 | 1.13 |
| visits | 6,818, 6,046, 6,243 | 4,878, 5,074, 4,641 | 1.28 |
| enrich | 6,428, 5,303, 5,537 | 4,496, 4,861, 4,593 | 1.21 |
| join | 6,678, 5,809, 6,337 | 4,954, 5,336, 4,573 | 1.28 |
| topn | 8,343, 8,051, 8,040 | 7,108, 6,970, 7,167 | 1.13 |

In three runs of `bench/width.py widths=1024` at `0a796c75`, the p99 was 25.2, 25.8 and 26.7 s, and the pipeline did not keep up.

## Earlier figures

Commit `7df23ef0` ran three times on a virtual machine of 32 AMD EPYC cores that ran nothing else, though its host was short of cores. Every operator was recorded, with no gaps, and every run's output was right.
Rates are in thousands of events a second.

| Pipeline | Each run | Median | Log bytes an event | Peak memory, MiB |
|---|---|---|---|---|
| parcel-eta, 30M scans on 4 cores | 1,534, 1,607, 1,548 | 1,548 | 94 | 1,360-1,450 |
| order-ledger, 5M events on 2 cores | 220, 236, 245 | 236 | 327 | 917-1,040 |

```sh
bench/run --scans 30000000 --save-input /dev/shm/short
bench/run --pipeline order-ledger --scans 5000000 --save-input /dev/shm/orders
bench/run --in /dev/shm/short --work /dev/shm/w --drain --cores 4
bench/run --in /dev/shm/orders --work /dev/shm/w --drain --cores 2
```

An earlier commit, `aff82e8e`, ran in turn with Flink on 45M scans and 4 cores, while other tests kept the rest of the machine busy. Every output was right, with no gaps.

| Engine | Each run | Reprise's rate over it, by round |
|---|---|---|
| Reprise | 1,463, 1,687, 1,733 | |
| Flink | 673, 678, 500 | 2.17, 2.49, 3.47 |

```sh
bench/compare 3 "--in /dev/shm/short --work /dev/shm/w --drain --cores 4" "" "--engine flink"
```
