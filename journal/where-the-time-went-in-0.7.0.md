# Where the time went in 0.7.0

[A later table](where-the-time-goes.md) replaces this one, and says how to make the runs. The patch has since lost its switches.

**On 64 machines, parcel-eta took 4.5 times the limit at best, and its machines mostly waited.** Their tasks computed for 11% of the time. A second run met slower machines, and went at under a quarter of that speed.

## The table

The runs are of d25cf06f with [a patch that only takes notes](paths/timeline.patch), on 64 workers and 32 MinIO servers of two cores each. Everything was recorded, with no gap. Three figures in a cell are for half of the workers, 90%, and the last.

| | parcel-eta | The same again | With a hot key | Live input |
|---|---|---|---|---|
| Input | 960M scans | The same | 320M scans, 15% at one depot | 5.4M events a second, on 200 GB of state |
| **Time** | **289 s**, or 3.3M scans a second | **42% done** when stopped after 553 s | **189 s** | 248 s |
| **The limit** | **64 s** by the store, 20 s by the workers | The same | **24 s** by that key's core | Not counted |
| A record's wait: typical, slowest 1% | | | | **4.9 s, 30 s** |
| Output | All lines right | Not checked | All lines right | All 459,776 sampled lines right |
| Moves, restarts | 41, 0 | 75, 3 | 21, 0 | 41, 0 |
| ***The job, in seconds since the cluster took it*** | | | | |
| Tasks open | 2.8, 3.2, 3.6 | | 4.5, 5.1, 6.1 | |
| Input read | 259, 261, 261 | | 168, 168, 169 | |
| Last timers fired | 283, 283, 283 | | 177, 179, 179 | |
| Last uploads done | 283, 284, 284 | | 181, 183, 184 | |
| All published | 284 | | 184 | |
| ***The median epoch, in seconds since its barrier*** | | | | |
| Barrier reaches a node | 0.0, 0.0, 0.1 | 0.0, 0.0, 0.1 | 0.0, 0.1, 0.1 | 0.0, 0.1, 0.1 |
| Its sources pass it | 0.0, 0.2, 0.4 | 0.0, 0.3, 0.7 | 0.1, 0.4, 0.7 | 0.1, 0.1, 0.3 |
| Its last operator does | 0.6, 0.7, 0.7 | 0.9, 1.0, 1.4 | 1.0, 1.1, 1.2 | 0.6, 0.7, 0.8 |
| State and output uploaded | 1.8, 2.5, 2.9 | 1.2, 1.5, 2.2 | 1.7, 2.1, 3.3 | 0.8, 1.0, 1.3 |
| Logs landed | 2.3, 3.2, 4.3 | 1.4, 1.9, 2.7 | 1.9, 2.4, 3.5 | 0.9, 1.2, 1.5 |
| Committed; published | 3.0; 7.6 | 2.4; 5.3 | 3.4; 6.7 | 1.7; 3.1 |
| ***The workers' cores until 90% had finished, in percent*** | | | | |
| Computing: tasks | 11 | 6 | 8 | 15 |
| Computing: compilers, state's files, the rest of the node | 12 | 6 | 13 | 6 |
| Sending: the node, and the network's tunnel | 9 + 10 | 10 + 9 | 9 + 9 | 11 + 10 |
| The machine's other programs and kernel threads | 12 | 12 | 11 | 15 |
| Waiting for the disk | 0.1 | 0.0 | 0.0 | 0.3 |
| Taken by the hosts | 11 | 15 | 13 | 13 |
| Idle | 39 | 48 | 41 | 34 |
| ***Cores with no task to run, in percent, and what for*** | **70** | **83** | **77** | **59** |
| A task that was moving | 21 | 11 | 14 | 2 |
| A task on a node that was full or paused | 18 | 18 | 18 | 12 |
| Batches or credit on their way | 12 | 36 | 23 | 1 |
| One task, beside a spare core | 4 | 4 | 5 | 2 |
| Others' barriers | 3 | 8 | 6 | 4 |
| Input, or its end | 5 | 0 | 6 | 32 |
| ***The last to finish an epoch's tasks, against the median worker*** | | | | |
| Its time for an event | 1.7 times | 6.7 times | 6.0 times | 1.5 times |
| Its work | 0.8 times | 0.5 times | 0.4 times | 0.8 times |
| Taken by its host | 38% | 51% | 45% | 28% |

The second column's epochs and shares are of its last five minutes. The kernel counts programs and cores apart, so the shares add up to a little over 100. Lesser causes of waits are left out.

## The size

We asked what 64 separate machines wait for, since [32 had kept only 60% of their speed](separate-machines-after-0.6.0.md#thirty-two-machines) and nodes on one machine share a memory bus and a loopback. The largest pipeline that we aim at has 64 machines, 5M events a second and 10 TB. These had disks for only 200 GB of that.
They were virtual, their traffic went through tunnels on their own cores, and their clocks differed by up to 0.1 s. Hosts took from 1% to 58% of a machine's time, and that changed between runs. Each figure is one run.

parcel-eta had 128 tasks an operator and epochs of 10 s. Its input spans 25 minutes, so every timer of a stalled parcel fired at the end. The live run used `bench/outage.py`'s pipeline, with 2% of its events on one key, at 70% of its peak of 9.0M a second less what the hosts took.

## The limit

| Part | How it was counted | Least time |
|---|---|---|
| The workers | Alone on a machine, the tasks took 2,150 ns a scan. Of 19,339 samples, 51% were in reading, parsing, the user's code, state and printing, which is 1,100 ns. A ring of all 64 sent 171 MB/s each, at 6.4 ns for a byte sent and received. We charge that for the 63 bytes a scan that a cluster of four received at the least, and half of it for 273 bytes to the store. The hosts left 114 cores. | 20 s |
| The store | A lone worker sent it 273 bytes a scan: 137 of output, 91 of logs, and state. The servers used 14 ns a byte, and the hosts left them 58 cores. | 64 s |
| The hot key | Its 48M scans take one core about 500 ns each. | 24 s |

One machine alone took 48 s for its 15M scans. As sixteen clusters of four, all at once, they took 101 to 166 s, so **each of 64 kept 43% of that speed.** This flatters us, since those clusters loaded the store so that publishing ended up to 21 s late.

## Why the last were last

**They were slower machines, and had less work than the others.** The job has no tail of its own: all end within a second, because all have waited for the slowest throughout. In the first run, the two most waited for lost 45% of their time to their hosts, took three times as long for an event, and still had half a share of the work.
The hot key's machine was waited for only a quarter as much as one slow machine. Uploads were the exception in the first run: the last one came from an ordinary worker, and we did not time each server.

Under live input, half of the sources were within 0.1 s of their input and 90% within 1 s, but **the last was 16 s behind**. It was waiting for credit 70% of the time, while a third of the cores had no input. The run began about 20 s behind, and the worst wait was still 15 to 36 s in most later spans of 10 s.

## What to do next, and what stands in the way

The machines mostly waited, so coordination comes first.

| Change | What stands in the way | The measurement |
|---|---|---|
| 1. Keep a very slow machine out | Every task sends to every other, so one slow task stops all sources. Moves leave such a node some tasks, and a sick one comes back. | In the second run, one node took 20 times as long for an event. It was found sick four times, and let back three times. It and one other caused 19 of the 83 points. |
| 2. Move a source without stopping it | It reads nothing from the barrier until the commit, 3 s later, and holds event time back. The others use up their lead, and wait. | Tasks moved at 41 of 45 barriers. Sources were between nodes for 11% of the time, which caused 17 of the 70 points. |
| 3. Give credit to the source that is furthest behind | A producer stops for any one consumer's credit. We guess that credit, which is earned by recent work, shrinks just when a few sources must catch up. | In the second run, the hindmost source waited for credit 95% of the time, and keyed tasks had no input for 87 to 94% of it. |
| 4. Send fewer messages | The cost of sending does not follow the bytes. We did not count the messages. | The network's threads took 3.3 µs a scan, against 0.5 in a cluster of four. They took the same 9% of the cores in the second run, for a third of the bytes. |
| 5. Don't take a slow host for slow records | The restart that follows holds every queue short for 36 epochs. | It happened five times, three of them before the live run's load. Each of those three then handled under 9M events in 44 to 53 s, which is a second's work. |

Then each machine must do less. Even with no waiting, the busy time of the first run would take about 160 s. The servers received about 410 bytes a scan, where a lone worker sent them 273.

Two easy changes did not help. Neither run's output was checked, and the hosts took a little more than in the first run.

| Change, by a switch in the patch | Time | What happened |
|---|---|---|
| No moves to even out loads (`-Dstill=true`) | 483 s, with one restart | Waits for moves went, and those for batches, credit and full nodes rose from 28 points to 61. |
| Four times the lead and the least credit (`-Dlead=4 -Dcredit=4`) | 327 s | Waits for the lead fell from 33 points to 13, and those for credit and for the end of the input rose nearly as much. |

Three nodes that were found sick also restarted the live pipeline while its state was being written, and two restarted the second run. No fault was made on purpose.
