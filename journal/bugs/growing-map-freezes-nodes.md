# A heap that filled slowly froze its node

This also covers `cache-filled-in-one-call-freezes-the-node`.

**Found by** the independent check in `stress/`, and the second by a tester of the first landing's fixes. Both are models.

**How it showed.** A static set grew, and the node did nothing but collect for minutes. If one call into the JDK filled the set, the node neither worked nor exited.

**Cause.** The only alarm was a soft reference, which the parallel collector clears as a last resort. A stream of generated numbers had no poll at which to stop it. The wait for room counted its looks, and each took many seconds.

**Fix.** `Thrashing` raises the alarm too, when three full collections have taken two thirds of the time. Ranges, generated streams and lambdas now poll. A pipeline that still fills the heap while all polls are paused is barred at once,
and the wait for room goes by the clock.

**Tests.** `HeapGuardTest`, which failed with `expected: "alarm" but was: "none"`, and the way `stream` of `LoanedCodeTest`. The bar within one call and the wait have no test.

**What failed on the way.** An alarm on the heap's use alone, as first suggested, would stop a pipeline that holds much and works well.

**What remained.** A loop that is the JDK's alone could still end the node, which has [its own entry](jdk-loop-fills-a-static-set.md). We tried waiting two minutes for room. The heap was still held after the loop had died, and some of the node's classes had failed to initialise, so exiting sooner is better.

**Cost.** A pipeline on a heap so full that collecting takes two thirds of the time is now stopped, where it crawled. The polls were not measured.

## The watchdog died of an error

This was a lead from the first landing. It caught only `OutOfMemoryError`, but a lambda that is first linked on a full heap throws `BootstrapMethodError`. It now outlives any error.
`UnrulyCodeTest.theWatchdogOutlivesAnyError` failed first, with `Expecting <CompletableFuture[Incomplete]> to be completed within 20S`.

The alarm on thrashing caused [one more bug](steady-table-is-barred.md).
