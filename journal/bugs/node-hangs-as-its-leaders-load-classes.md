# A node hung as its leaders loaded classes

**Found by** a model that [pushed the fleet](../the-fleet-at-its-limits.md#an-independent-push).

**How it showed.** A node of two cores began to lead 176 pipelines at once, each of which listed 32 servers on virtual threads. It never logged again. The dump had 1,127 threads waiting for the jar's lock, which none held, and 8,100 waiting for a carrier.

**Cause.** Both carriers of the JDK's scheduler were held by threads that were loading a class. They waited for a platform thread, which waited for the jar's lock, which was promised to a virtual thread with no carrier. [The earlier fix](node-deadlocks-loading-classes.md) relieved only the tasks' carriers.

**Fix.** `SpareCarriers` looks at the JDK's scheduler four times a second, in every node and command. While work is queued and no carrier takes any, it adds threads that run that work, twice as many at each look. Each ends once the queue is empty.

| Option | Why not |
|---|---|
| Platform threads for the store's fan-out | It would have made about 11,000 here, and some forty other places start virtual threads. |
| Opening every server's client at the start | The class in the dump is loaded by a request, and each kind of request or failure loads others. |
| Raising the scheduler's parallelism when it is stuck | By its source, it starts a carrier only when work is put in an empty queue, and none is empty. |

**Test.** `SpareCarriersTest` holds every carrier, and 300 threads more, in a class's initializer. It failed without the fix. We also staged the dump's promised lock by hand, with 9,000 threads on two cores. That hung without the fix, and ended in 3.1 s with it, twice.

**Cost.** One idle thread. The staged hang took 1,500 threads at its peak, which were all gone 1.5 s later.

**Not covered.** A node's side processes, for samples and queries, don't open `java.lang`, and so have no spares. We did not repeat the fleet's run.
