# Checking 0.5.0's promises

The tester is a model. It wrote none of the product's code, and changed none. It recorded what clients sent and got back while nodes failed under load, and held each record to the promises of the brief and the manual.
It used two checks, which share no code with `faults/` and are not in this repository:

- **The earlier check** was written for 0.4.0's 211 promises, and was not changed. It has 19 scenarios, and one more with Kafka.
- **The new check** has seven scenes for what 0.5.0 adds. It borrows the earlier one's namespaces and S3 client, and has its own pipelines, data, faults and verdicts.

## What was found

| Find | Outcome |
|---|---|
| A `repair` that only relabelled one operator also corrected two lines of another, in 1.5 million events. It had fired a timer sooner than production did. | [Fixed](bugs/repair-fires-overtaken-timers-early.md) in `8891c0603`. A smaller store that showed the bug gives the right answer now. The first store was not kept, so that both had one cause is inferred. |
| Three scenarios waited too long for output, and ran out of time. | They stand as broken. [Too little CPU](#three-scenarios-that-ran-out-of-time) is the likely cause. |
| The guide to PostgreSQL set `REPRISE_SECRET_db`, which no node reads. | Fixed |

No run lost, doubled or changed a published record, and no audit found a torn or diverging capture.

## The promises, and how each was checked

### Those of the brief and of 0.4.0

| Promise | The earlier check |
|---|---|
| A listed capture is never torn. | Audits every listed capture after the faults. |
| A replay is identical, or names the first divergent event. | Replays bundles of published lines, and has code that must diverge. |
| Recording changes no output. A failed epoch runs again, and its capture is of that run or absent. | Compares output with a model, and each file's attempt with the capture's. |
| Under pressure capture gives way, and no record is dropped or delayed by two epochs. | Narrows the link to the store, and fills the store. |
| A bundle replays with no cluster. | Deletes the store and the input first. |
| Output is exactly once and in order, in files that never change. | Reads every file as it appears, and again at the end. |
| Input files are read once, and changed input stops the pipeline. | Rotates, deletes, renames and cuts files, and drops mounts. |
| Joins, sessions, windows, timers, tables, lookups and expiry are exact. | Holds each line to a model, also with state larger than memory. |
| Commands take effect once. Forks, steps back, repairs, redirects and restores lose nothing. | Strikes commands as their entries land in the manifest. |
| Holds, purges and expiry work, and a fault costs at most two gaps. | Lists the captures throughout. |
| A pipeline gets round a failed node, and a cluster restarts from the store alone. | Times each record's wait. |

### Those that are new

The earlier check holds none of these, apart from exact output through a drain or a rescale.

| Promise | Scene | How |
|---|---|---|
| Heirs hold their tasks' state, and a lost node's tasks start on them. | heirs | Waits until `status` shows over half of it held, kills a node, and compares the manifest's owners with its heirs before. |
| A damaged or lost heir costs only time. | heirs | Overwrites parts of a live heir's files and kills the owner, and then kills both. Each event verifies its key's 4 or 16 KB of state. |
| A join, rescale or drain rolls nothing back and leaves no gap. A new node gets work, and a drained one has none. | heirs | Does each with no fault, and reads `status` and `captures`. |
| A move that meets a fault loses nothing, and a confirmed rescale stands. | All but scaling | Kills or pauses a node in mid-command. |
| Automatic scaling shrinks and grows within its bounds. It outlasts a failover and an upgrade, and a number ends it. | scaling | Gives a light load for over five minutes, and then an overload. |
| The shortest epochs keep every guarantee. | short, on a directory and on S3 | Runs `--epoch 10ms` and then `--freshness 50ms`, with a reader that takes files away. |
| SQL's aggregates, joins and top-N are exactly once. | sql | Folds five change streams, and compares them with SQLite's answers. It does so at the end, and at the first epoch of up to eight attempts. Hopping windows go by a model. |
| A PostgreSQL table gets whole epochs, each once, as appends or as upserts with deletions. | postgres | Compares the tables with the input. Each count and sum that a reader saw must be that of whole epochs. |
| A lookup gives the table's row, and replays with no database. | postgres | Rows change throughout, and no answer may be older than its record. |
| `postgres-cdc` gives each row and then each change, with no gap or repeat. | postgres | Compares each key's records with a history that a trigger wrote. Snapshots spanned several attempts. An SQL aggregate of the changes must equal the database's. |
| A rolling Parquet folder gets each row once, in whole files that never change. | lake | Reads each file with DuckDB. |
| An Iceberg table gets each row once, or each key's last row. | lake | Reads manifests and applies equality deletes by the specification, with none of Iceberg's code. No snapshot that it sees may lose a file, have a key twice or go back. |
| Parquet and Iceberg inputs give each row once. | lake | Reads all three back, through a kill and a rescale. |
| A row's id leads to a bundle that prints that row. A password is not stored. | postgres, lake | Fetches and replays with the database down. Searches the store and the nodes' logs for the plain text. |
| All of these pipelines replay, get round a paused or cut-off node, and lose at most two captures to a fault. | All | Audits every listed epoch with the cluster, database and input gone. Allows 90 s for output. |

A fifth of the records have one key, and the other keys fall off by a power. Each node has its own network. Nodes are killed, paused, cut off one way or both, and given empty disks. PostgreSQL is crashed, or its answers are dropped.
Most faults strike the leader just after a commit. A long pause or a full cut lasts until others have published in the node's place, so a stale leader wakes each time.

**The new check can fail.** After each scene, it takes one row out of each output's record, and then doubles one, and judges again. It noticed all 168 of these.

## Results

### The earlier check

Each scenario had a directory as its store with one seed, and S3 with the other.

| Seed | Commit | Scenarios | Faults | Events | Result |
|---|---|---|---|---|---|
| 4807 | `3f26ae868` | All 19 | 121 | 6,757,828 | 16 held. **Broken:** `cold-operators`, `operators`, `operators-history` |
| 6214 | `d44e32c38` | All but `operators-history` | 120 | 2,720,809 | Held |
| 6214 | `fa181dae1` | `operators-history`, after the fix | 4 | 132,732 | Held |
| 4807 | `fa181dae1` | `operators-history`, after the fix | 6 | 169,296 | Held |
| 6214 | `fa181dae1` | `operators-kafka` | 10 | 138,201 | Held |

### The new check

Seeds 11 to 13 ran on `3f26ae868`, seed 51 on `5ec0e0c11`, and seed 52 on `fa181dae1`. Faults include planned moves. Records are those written to input files, and leave out the database's changes. The long waits of `scaling` follow the overload that it is given.

| Scene | Store | Seed | Faults | Records | Rows read back | Longest wait, s | Result |
|---|---|---|---|---|---|---|---|
| heirs | S3 | 12 | 12 | 231,299 | 235,739 | 15 | Its audit was cut short |
| heirs | Directory | 51 | 12 | 18,038 | 19,665 | 10 | Held |
| heirs | S3 | 52 | 12 | 18,329 | 19,989 | 10 | Held |
| lake | Directory | 12 | 8 | 57,408 | 271,865 | 17 | Held |
| lake | S3 | 51 | 8 | 66,474 | 312,866 | 13 | Held |
| lake | Directory | 52 | 10 | 63,060 | 301,969 | 10 | Held |
| postgres | S3 | 12 | 8 | 75,279 | 207,175 | 20 | Held |
| postgres | Directory | 51 | 10 | 46,377 | 144,224 | 30 | Held |
| postgres | S3 | 52 | 9 | 41,491 | 133,062 | 21 | Held |
| scaling | S3 | 13 | 5 | 120,467 | 128,525 | 58 | Held |
| scaling | S3 | 51 | 5 | 110,879 | 118,306 | 85 | Held |
| scaling | Directory | 52 | 5 | 101,766 | 108,592 | 38 | Held |
| short | Directory | 13 | 7 | 112,062 | 113,582 | 10 | Held |
| short | Directory | 51 | 9 | 69,425 | 70,385 | 11 | Held |
| short | Directory | 52 | 7 | 83,755 | 84,913 | 8 | Held |
| short | S3 | 12 | 7 | 106,396 | 107,836 | 8 | Held |
| short | S3 | 51 | 9 | 102,427 | 103,861 | 14 | Held |
| short | S3 | 52 | 8 | 88,426 | 89,663 | 7 | Held |
| sql | Directory | 11 | 5 | 42,335 | 380,153 | 15 | Held |
| sql | S3 | 51 | 9 | 59,706 | 552,283 | 10 | Held |
| sql | Directory | 52 | 9 | 49,502 | 452,429 | 14 | Held |

### After the last fixes

We ran the new check once more, with seed 5302 on `6fd4506d9`. Six scenes held, and **`scaling` broke two limits of time.** Its output and captures were right.

Each record had been made to take about 6 ms, which overloaded the two tasks. The leader had chosen to grow to five, but had not switched within the 150 s allowed. A node was then killed, and no output came in the next 90 s, while `status` said that the epoch waited for the overloaded operator.
The check had its seven cores to itself then, so this is no artefact of starved cores. Our guess, which is untested, is that a barrier waits behind all the slow records that are already queued. It is a known issue, with no case yet.

### Three scenarios that ran out of time

With seed 4807, `operators`, `cold-operators` and `operators-history` had records wait 159, 207 and 76 s with no fault in force, and were ended at the check's limit of 950 s. Their 13 million lines were right, but two of them never reached their audits.

The tester had guessed that seven cores could carry three scenarios and a scene of its own. They had almost no idle time, and a node took 45 s to start. In the two records that were read closely, epochs went on committing, but an attempt's first took up to 77 s, and the backlog drained only once the faults had ended.
Input comes at a fixed rate, so a slow scenario makes more work for itself: `commands` took 803 s with three at once on S3, and 206 s with two on a directory. Give each scenario three or four cores.

The first run of the scene `heirs` shared those cores. Its output was right, but the tester ended its audit at epoch 140 of 241 to free them, and it also ended a run of `scaling` before any fault. Later runs of `heirs` have fewer records, with more state for each.

## What was not checked

- **Speed.** That includes the cost of recording, the time to recover, and whether a `--freshness` is met. On these busy cores the shortest epochs averaged 0.1 to 0.5 s, faults included.
- **Scale.** There were three or four nodes on one machine, at most a few thousand records a second, and hundreds of megabytes of state. No load was high enough for rehearsals.
- **Scaling:** hot keys, uneven machines, sick nodes and heirs with no room.
- **SQL:** interval, window and temporal joins, `OVER`, sessions, expiry, functions, upgrades of a script, and agreement with Flink.
- **PostgreSQL:** refused rows, lost commits or slots, altered tables, changes of a primary key, and `repair --apply`.
- **The lake:** REST catalogs, new columns, compaction by others, and types other than numbers and text.
- **Other new promises:** tokens and roles, rolling releases, `apply`, `backup`, `restore`, `after=`, `continues=`, and outputs that go on while another is away.
- **Older promises that only the project's own tests hold,** such as kept tests, merges of 64 channels, data formats, isolation, power cuts, wrong clocks, earlier releases' stores, and Kafka on several brokers.
- **An outage of the store under the new features.** The new check can draw one, but these seeds did not.
- Amazon's S3 and network file systems.
