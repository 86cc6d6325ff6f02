# The test kit

**Problem.** A driver with one partition and no failures passes code that a cluster breaks: state in a field, or reliance on merge order.

| Option | For | Against |
|---|---|---|
| A real worker in the test's JVM | Covers each new feature by itself | Threads choose the order, so a failure does not repeat. Time and watermarks can't be held still. |
| **Drive the tasks on one thread, from a seed** | Repeats exactly, and a debugger steps through it | The choice of the next cause is written a second time, and each new kind of cause must be added to it. |

Restoring the whole pipeline at a barrier would empty every channel first, so a test of three records would never see two in flight.
Each task is instead restored alone, between two causes, while its channels keep their batches. It uses the real state engine over a
store in memory.

A restore after every step would make a long test slow, so the chance falls as 6/n. A three-record test took 17 ms on average over 36 runs, and
one of 5,000 records 0.2 s.

The default seed is fixed. A random one would find more, but as a test that fails once a month on somebody else's change.
