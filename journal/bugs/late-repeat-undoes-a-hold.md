# A late repeat could undo a hold or a rescale

There is no script. **Found by** the simulation, as soon as a model had it repeat requests after their answers. It was not staged on real processes.

**How it showed.** `SimulationTest.soTheyDoIfRequestsRaceAndEndpointsFail` failed with 'violated "only a request that is open and up to date takes effect"'. That was for `Held` in the first 20 of the 130 seeds of 200 that failed.
With holds mended, it was for `Submitted` in 18 of 300.

**Cause.** A request to hold said nothing of what its client had seen. So a try that was held up on its way could release a range that had since been held again. A rescale did say, but the leader inferred from attempts' numbers
whether another had come between. That misses a change of width and back while the pipeline is stopped, or with an upgrade after it.

**Fix.** The history has the number of the last change of a hold, and of the last rescale. Each request has the last change that its client saw. A rescale that is older is refused. A hold is turned down, and its client asks again.

**Cost.** `hold` reads the manifest first, and tries once more for each other hold that gets in before it. Not measured.
