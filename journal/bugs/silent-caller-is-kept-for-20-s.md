# A caller with no secret is kept for 20 s

**It is no bug.** The tester of the core, a model, reported in landing 4 that the round's list of promises says 5 s. The same tester, who wrote none of the code, found that release 0.3.0 also waits 20 s, that [the manual](../../docs/guides/running-a-cluster.md) says so, and that the list is probably out of date.
