# Finding tests that fail by chance

## The problem

Three runs of CI in a row failed, each on another test that had passed many times. Running a suite again seldom shows such a test, since the same machine repeats the same timing.

## What was tried

The figures are from a loaded machine, on the tests of `cluster`, `runtime`, `history`, `protocol`, `capture` and `state`.

| Method | What it found |
|---|---|
| Reading each assertion beside the code that must make it true | Most of the races. One test needed 1,500 records from eight epochs that hold about 1,600. Others took an epoch to have records, or copied a store while it was swept. |
| A Java agent that makes one thread sleep for up to 8 s, at a random method or line | One deadlock, which reading had missed. After a checkpoint has taken over a second, logs wait for the commit. The rig `Recording` waited for the logs before it committed. |
| Stopping the whole JVM for up to 4 s at a time | One race in `PackedRunsTest`: closing a task sends its background read to the store, whose reads the test counted. Repeated in one warm JVM, it failed 3 times in 44, and 0 in 56 once mended. |
| Comparing the simulation's fingerprints between two JVMs that see 3 and 32 cores | Nothing: all 5,452 runs had the same events. |

The agent counted the calls at each place, and slept only on the first few and then on powers of two, so that rare code got as many stalls as hot code.
It forgot the counts every 4 s. That was a mistake for code that runs on each record: it then hardly moved, and four runs failed only by their time limits.

Some tests fail only if they are quick. Linux dates files by a clock that moved every 4 ms here, and ext4 gives a new file the inode of one just deleted, so both can have one `FileId`.
Rounding times of birth to a second or more in `FolderLister` made that certain, and failed four tests of `connect`. Two in `ReadSinceTest` have only two commits in memory between the files, and now wait for the clock.
The others, in `FollowedFolderTest` and `LedgerTest`, handle 400,000 lines or hundreds of files in between, and were left.

## What was chosen

- A closing node gave its farewell and its footprints one second each, and tests then read them. Tests now close nodes with longer `StopLimits`.
- A test's time limit only catches a hang, so nearly all have the default of ten minutes.
- Nodes in tests still give each other up after 4.5 s. A switch for that would have touched about ten places in the control plane. Nodes in one JVM pause together, which they allow for, and only two tests count attempts.

## The second attempt

Longer limits did not cure it: three of the next four runs of CI failed, each on another test. A review, by a model, found that the product's clock still raced each test's next line, and that three tests had been changed in a way that hid [a real bug](bugs/dead-letter-says-not-stuck.md).

| Change | What it removes |
|---|---|
| A worker's clock of idleness and grace can be held. | `QuietSpellTest` no longer has to act within a real 5 s. |
| A node has a `Patience`, which `Context` adds to each limit of silence. `TestCluster` and SQL's oracle give two minutes. | A stalled thread no longer costs an attempt, and `CopiedStoreTest` needs no pulse within 3 s. |
| `Await` fails at once on a dead task. | A real bug no longer looks like a time-out. |
| The tests of followed folders let the file system's clock move before they delete a file. | Two files can't share an id. |

The patience was first read from an environment variable, so that the command's own processes inherited it. That was dropped, since production would have obeyed the variable too.

## Left to try

Nodes that the integration tests start as processes keep production's limits. `TestCluster.job` still pairs a rate with epochs of 200 ms, and many tests still have polling loops of their own.
