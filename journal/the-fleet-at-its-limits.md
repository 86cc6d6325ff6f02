# The fleet at its limits

## The questions

1. Do 400 pipelines on 60 nodes, with 40 GB of state, go through power losses, cuts and pauses at 2M and 6M events a second with no restart that lacks a fault, and with the widest never over 30 s behind but in the minute after a fault?
2. When one store server of a cluster with 4,000 pipelines on 240 nodes has a third of its speed for three minutes, do under 1% restart, and does `status` answer within 15 s?

One machine has shown that 100 pipelines on 12 nodes stay calm. It can't say more: verdicts of sickness go by chance among many nodes, whose hosts differ, and its 32 cores can carry neither load.

## The answers

**All output was right in three runs, and a slow server set off no storm. The first question's gate on restarts was missed,** by one restart and then by two.
The machines were virtual, and their traffic went through tunnels on their own cores. Hosts took about a tenth of a worker's time in the first test, and half of some. Each figure is from one run, and 0.7.0's are from other machines.

## 400 pipelines on 60 nodes

Workers and MinIO servers had two cores each. `bench/fleet submit --state-gb 40 --retain-seconds 420` ran for two minutes at 2M events a second, and for ten at 6M. By then the state's files took over 80 GB.
Seven faults came 75 s apart: power losses of a worker and of the controller, cuts of one machine and of six, a slow and lossy link, and pauses of a worker and of a server.

| | 0.7.0, with a shorter spell at 6M and one at 32M | First run, 24 servers | Second run, 32 servers |
|---|---|---|---|
| Verdicts of sickness | 35 | 1 | 3 |
| **Restarts with no fault of ours** (gate: none) | 13 | **1** | **2** |
| Changes of leader (here, only handovers) | 445 | 120 | 158 |
| The widest over 30 s behind, after a fault's minute (gate: never) | Behind for most of the time | At no commit | Never, by its watermark every 3 s |
| The most that it was behind | A minute | 79 s, by `status` | 38 s |
| Recovery from the last four faults: median, slowest | 5.2 s, 9.2 s for all seven | 5.1 s, 8.3 s | 5.4 s, 7.4 s |
| Gaps | None | About 540, as the store filled | 1, on a node that was cut off |
| Lines checked, all right | 85M | 88M | 85M |
| Tasks' epochs replayed; diverged | | 2,501; none | 921; none |
| The servers' cores, busy: median, busiest | | 35%, 49% | 26%, 56% |

The first run's store was too small, so we ran it again. Of its audits, half ran out of time, and three could not verify a task, since reads from one server timed out.

- **The first run's restart** was of an idle pipeline, on a node that had lost half of its time to its host. [That is mended](bugs/slow-machine-sets-the-pace.md#an-idle-pipeline-restarted-for-a-starved-node).
- **The second's two** were of pipelines that had started five seconds before. Their node was fetching 70 MB a second, the tunnel and the host took its cores, and its tasks got 4% of their time. It was found sick, though the work was its own. **That is not mended.**
- The controller ordered about 150 and 180 moves, mostly of small pipelines, to nodes with under half of the mean load. None cost a restart. Few can have gained anything, since the median worker was under half busy.
- Three background samples of a first epoch ended with code 1. The same samples passed by hand, and we found no cause. Two more, in the independent push, came in the second that every server lost power. A node now logs what a sample threw.

## 4,000 pipelines on 240 nodes

Each of 60 machines had four cores and four nodes, where 0.7.0's run gave them two cores. There were 16 servers, and input came at 2M events a second. A server was slowed by stopping it for 200 ms in each 300.

| Phase | Restarts | `status` took | What else |
|---|--:|--:|---|
| Submitting, for 216 s | 0 | 3 to 4 s | Release 0.7.0 took 365 s, with 31 restarts. |
| Input begins | 2 | 4 to 14 s | The busiest machines were full. Four nodes were found starved, and the controller fell silent and was replaced. |
| **A server has a third of its speed for three minutes** | **0** | **4 to 7 s** | **Both gates are met.** No verdict and no gap. |
| The same for the server that holds the cluster's term | 0 | 12 to 38 s | It had been up to two thirds busy, so it fell far behind. The controller changed. All but one output caught up within 50 s of the end. |
| The controller's machine loses power | 41 | 10 s | |
| A third of the machines are cut off for 25 s | About 1,300 | **114 s** | No gap. Three more nodes were found starved in these two phases, at a cost of three restarts. |

All 31M lines of all 4,000 pipelines were right, and the last two captures of 114 replayed identically. The last three phases were beyond the question, and showed this:

- **`status` waited for a silent node once for each pipeline.** [That is mended](bugs/status-waits-for-each-pipeline-of-a-silent-node.md), but not run again at this size.
- **Sweeps don't give way to a server that is slow and fails nothing.** Each lists every server, and so short a retention has 4,000 pipelines sweep every 210 s. On one machine, sweeps were 23 of about 60 calls that waited for the slow server. One sweep at a time on each node would still send it nearly as many. They should wait while the controller finds the store ailing, and then not all start at once. That is not built.
- **One output stopped, and asked.** Two completions of uploads timed out, and MinIO then had neither the uploads nor their files. A leader can't tell that from a reader that took them. We did as `status` said, and the output was right.

## An independent push

**The question.** With 400 pipelines on 60 machines, what breaks first when faults overlap and the load passes what the fleet can take, and does it lose data, answer wrongly or hang? One machine can't hold that many nodes at load.

A tester, a model, made one run of ten minutes, with 4 GB of state and up to 24M events a second. Its faults overlapped: power losses, one-way cuts, drains while a server was paused, a split in half, the loss of every worker with only six coming back at first, and the loss of every server.

**All 73.5M lines of the 400 pipelines were right.** Of 60 audits, 58 were identical and two ran out of time. All pipelines ran 41 s after the last fault, with 20 gaps. The store's unsynced writes were not dropped. Three things broke. The [hang](bugs/node-hangs-as-its-leaders-load-classes.md), the [false alarm](bugs/change-of-leader-advises-a-restore.md) and the [missing pipeline](bugs/status-leaves-out-a-pipeline-with-no-leader.md) have since been mended. These were our first guesses:

- **The controller's node hung for good,** as 54 nodes joined the six. About 176 leaders were loading, and each asked 32 servers on virtual threads of the JDK's own scheduler. Both its carriers were pinned in loading one class, and the lock's next holder had no carrier. That is [an earlier bug's](bugs/node-deadlocks-loading-classes.md) mechanism, whose fix relieves only the tasks' carriers. It did not repeat on four clusters of 14 nodes. Platform threads for those calls, or opening every server's client as a node starts, may mend it.
- **Fifteen pipelines reported an epoch that their store had not committed,** and advised a restore that would have repeated output. It cleared by itself. A replaced leader that sees its successor's epoch is the likeliest cause, in `CommittedParts.checkOwn`.
- **`status`** took 45 and 48 s with one server away, gave up after 111 s on the six overloaded nodes, and once listed 399 pipelines with no word. `StatusRound` probably drops a pipeline that has no leader yet.
