# An idle window with two readers in line held both

**Found by** a tester of the core, a model, in landing 3.

**How it showed.** An idle input's window had two readers, and the second also took the first one's results by way of another operator. Nothing was published until the idle input woke.

**Cause.** An idle operator goes only as far as all its readers would. The second reader could want no more than the first had, and the idle operator held the first. `WaitingConsumers` left such a reader out only if the one fed the other directly.

**Fix.** It follows the line through any number of operators, as long as none has an input that the first reader lacks.

**Test.** `IdlenessTest.anIdleOperatorIsMovedOnThoughOneOfItsReadersIsSomeWayBehindTheOther` timed out before.

**What failed.** Nothing.

**Cost.** None.
