# Keeping pipelines from each other

`IsolationIT` runs a well-behaved pipeline on two nodes of one core and a 256 MB heap, beside one bug after another.

## A flood stopped everything

We expected only endless loops to be a danger, since tasks yield every 2 ms. The first design therefore kept the JDK's scheduler, and
raised its parallelism for each task that held a carrier. The good pipeline still stood at epoch 2 for two minutes. The scheduler showed
33 submissions waiting, and a thread dump showed runnable tasks that had never been started.

A fork-join worker empties its own queue before it looks at any other. A task woken by another task goes onto that queue, and so does one
that yields while the queue is not empty. A task woken by the network or a timer goes onto a submission queue. So a producer and a
consumer with a backlog keep one carrier for good, and a few such pairs keep them all. This may also explain the slow recoveries on saturated
cores that we had measured and not understood.

| Option | Verdict |
|---|---|
| A timed park every 10 ms, to go round by a submission queue | Not built. A worker also stays with one submission queue until that is empty, so the timer's would starve the network's. |
| A platform thread for each task | Not built. Fair and preemptive, but a wide pipeline has hundreds of tasks on a node. |
| **One queue of our own under the virtual threads** | [Measured earlier](threads.md) as no slower. It needs a constructor that the JDK does not export; without it, tasks fall back to the JDK's scheduler. |

Owning the carriers also made loops simple: a carrier that has been on one turn for 0.4 s gets another beside it.

## Ending a loop

A thread can't be stopped from outside, so the class loader adds a call at each backward branch and at the entry of methods that call or
allocate arrays. It goes through a `MutableCallSite` that is empty until needed, so compiled code has nothing there. A volatile flag would have
been simpler, but would stop the compiler from optimising users' loops.

## A full heap

`ExitOnOutOfMemoryError` ended the node, the pipeline was given to the next, and so on.

| Option | Verdict |
|---|---|
| Count strikes against pipelines whose nodes die | Needs two dead nodes at least, and blames the innocent whenever machines fail twice. |
| Charge allocation to pipelines | Allocation is not retention, and the JVM does not count it for virtual threads. |
| **Stop them one by one and see what is freed** | Exact, and the node lives. It may restart innocents on the way. |

A softly held array is the alarm: the JVM clears it only when it would otherwise throw. The calls above then pause all pipelines' code.
That is a race: the tightest hog ate up to 17 of 30 MB before the pause took hold, and on a loaded machine it won one run in four. So loops
that make calls, and methods that make arrays, also look at the alarm themselves, for two loads each time.

Three things failed first. The set of doomed threads kept their class loader, and so the hoard, alive. The hog was let go before it had
seen its doom. And it ranked below its neighbour as a suspect, because a task's first batch was metered as idle.
