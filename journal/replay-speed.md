# Replaying a whole task

## The problem

A saturated task's epoch should replay in less time than production spent on it. It took 1.4 to 2.2 s, for about a second of CPU.

## The profile

A timeline of `reprise replay` by thread showed three things. The first 1.0 to 1.2 s is the JVM starting and compiling, which production paid once,
long before. Loading `track`'s state took 0.7 s, a cache miss at a time, on the thread that also unpacked it. And a source's replay waited for the
one thread that both unpacked and decoded its frames. After that a replay runs production's own loop at production's speed.

Now one thread unpacks, one decodes and one plays, and state is loaded 256 keys at a time (360ed44). Medians of three, in turn, on four Zen 5
cores of a busy machine, in seconds; the later build also has faster tasks:

| Operator | 2 to 5M events: before (ecedc03) | After | 30 to 35M events: before | After |
|---|---|---|---|---|
| `scans` | 1.62 | 1.56 | 8.39 | 7.16 |
| `track` | 2.14 | 1.89 | 8.73 | 8.51 |
| `estimate` | 1.25 | 1.09 | 6.86 | 6.21 |
| `lanes` | 1.10 | 1.09 | 3.72 | 3.83 |
| Sum | 6.1 | 5.6 | 27.7 | 25.7 |
| Production's CPU for the four | About 4.4 | About 4.4 | 27.9 | 27.9 |

Production's figure is the whole node's, its compiler and uploads included, and for the short epoch it is a share of that by events.

## Where it stands

A long epoch is about level, and a short one misses by the JVM's start. To do much better, a task's keys would have to replay on several
threads. That was not built: the order of outputs and the state digest run across keys, and a replay that is not production's loop proves less.
