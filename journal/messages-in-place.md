# Messages in place, and where a whole run's time goes

## The problem

Reprise did 1.5 times Flink's events for each CPU-second, against a target of 3. An event of enrich, which has little state, took 4 microseconds, and we meant to halve that by work on input and output.
**We gained about 5%.** Reading and publishing were only an eighth of a run.

## The whole process

Each column is one profile of a node on two cores, with 6M events, a directory as the store, and every operator recorded. Figures are CPU ns an event, before the changes below, but parcel-eta's are from after them.
The machine was heavily loaded, and most of all for parcel-eta, so compare shares and not columns. The nodes had no cache of classes. The last three rows are mostly paid once, so they shrink in a longer run.

| Thread and stage | enrich | visits | join | parcel-eta | Roofline for enrich |
|---|--:|--:|--:|--:|--:|
| Tasks: reading | 371 | 388 | 308 | 236 | 23 |
| Tasks: parsing, and a source's steps | 369 | 185 | 333 | 151 | 9 |
| Tasks: writing and reading rows | 357 | 505 | 342 | 236 | 13 |
| Tasks: packing and unpacking them | 366 | 542 | 267 | 181 | 13 |
| Tasks: exchange and scheduling | 256 | 347 | 285 | 390 | 3 |
| Tasks: keyed functions, state and timers | 812 | 1,389 | 1,691 | 1,070 | 30 |
| Tasks: printing and staging | 268 | 26 | 67 | 171 | 20 |
| Tasks: packing a source's records for its log | 271 | 231 | 388 | 37 | 9 |
| Tasks: the trace, hashes and filters | 105 | 191 | 214 | 217 | 5 |
| Tasks: copying into the log, and marks | 85 | 94 | 79 | 110 | 8 |
| Publishing | 537 | 87 | 317 | 66 | 29 |
| Uploads | 102 | 84 | 69 | 87 | 16 |
| Flushes of state | 69 | 209 | 254 | 88 | |
| The collector | 234 | 231 | 166 | 178 | |
| The compilers | 2,088 | 2,075 | 2,728 | 2,435 | |
| Starting tasks, and generating their code | 386 | 234 | 675 | 322 | |
| Starting the node, the control plane and Kafka's admin client | 643 | 544 | 622 | 823 | |
| **All** | 7,318 | 7,363 | 8,806 | 6,797 | |

The rooflines count copies at 0.05 ns a byte, checksums at 0.022, and two overlapping cache misses for an access to state. Most stages are 10 to 40 times theirs, since their time goes by the field and not by the byte.
No stage of input or output is over 8% of a run.

## What each change gains by itself

Each row is the time in the frames that the change touches, before and after, in one or two profiles.

| Change | enrich | join |
|---|---|---|
| Kafka's records are read where they lie, or in a window on a compressed batch | 199 to 125 | 198 to 103 |
| A sink takes staged records as buffers, with no `Message` or id string. This leaves out the requests. | 229 to 131 | |
| Each conversion to or from a stand-in is a constant in a hidden class, and so compiles into one method | 161 to 81 | |

Four smaller changes were not timed alone. A column of strings is checked for ASCII once for each batch, and a message four words at a time. A source polls for leaders only while it is asking one.
Kafka's code for each request is left to the quick compiler, and the compilers' total did not visibly fall.

## Whole runs

The build before these changes and the one after took turns on 32 AMD EPYC cores, at `--scale 0.2`, with MinIO as the store. Twelve nodes of two cores ran at once, so all the figures are high.
The first round of the old build ran out of time, and the host was short of cores in the two rounds after it. These are CPU ns an event, in the order of the runs.

| Pipeline | New, busy host | Old, busy host | New | Old | New |
|---|--:|--:|--:|--:|--:|
| parcel-eta | 3,550 | 3,770 | 2,946 | 3,087 | 2,944 |
| order-ledger | 10,712 | 11,148 | 9,980 | 9,687 | 9,312 |
| visits | 7,216 | 8,041 | 6,216 | 6,611 | 6,499 |
| enrich | 6,507 | 7,249 | 6,195 | 6,390 | 5,906 |
| join | 7,172 | 7,350 | 5,374 | 6,239 | 5,536 |
| topn | 9,039 | 10,190 | 7,921 | 8,328 | 7,744 |

By the last three columns, the four with Kafka gain 4 to 14%. But parcel-eta, which should gain almost nothing, shows 5%, so only the join's gain is clear of the noise.
These runs checked the output of the two with files. That of the four with Kafka was checked in other, smaller runs.

## What failed

- **The JDK's own `Unsafe`, in place of the one in `sun.misc`.** We guessed that the wrapper's extra calls slowed the compilers and the quickly compiled code. In one pair, they went from 2,043 and 707 ns to 2,006 and 677.
- **The guess that allocation waits for memory.** A loop made a string in 6 ns with the nodes' young generation, 7 with a longer prefetch, and 18 with a young generation of 8 MB.
- **The guess that the S3 client still costs much.** Uploads to MinIO took 120 ns an event of enrich, against 102 to a directory.

## Left to try

The gains are estimates, in ns an event.

| Design | Gain | How |
|---|---|---|
| Fewer requests to Kafka, or cheaper ones | 150 to 250 in a short run | A request takes about half a millisecond in code that runs too seldom to be compiled well. Batches of 1 MiB would cut a lane's requests by half or more on a topic of few partitions. |
| Code generated for each pattern of fields | 150 on the join | As skeletons have. Packing Avro by field costs as much as decoding it. |
| Staging Avro and Protobuf as bytes | 100 on the join | See [changes of form](changes-of-form.md#not-built). |
| Kafka's classes in the cache of classes | 0.5 CPU s at each start | The rehearsal would have to open a source and a sink. |
| Fetching into pooled native buffers | 40 | It needs a `MemoryPool`, and so a `NetworkClient` that is put together by hand. |
