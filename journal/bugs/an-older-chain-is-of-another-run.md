# A chain that 0.6.0 fetched seemed to be of another run

**Found by** the check of the core and the tools, a model, before 0.7.0 was released.

**How it showed.** `replay --code` of a narrow chain said "cannot verify", since "the store has another run".

**Cause.** It compared the whole origin with that of a wide chain that it had just fetched, which now has another seed and a list of values.

**Fix.** Two origins are of one log if their clocks are equal, and their seeds are equal or one is the other's hash.

**Test.** `OmittedEventsTest.aChainWithProductionsSeedIsOfTheSameRun`.
