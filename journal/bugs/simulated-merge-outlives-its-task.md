# A simulated merge outlived its task, and a capture was torn

- **Found by** `SimulationTest.soTheyDoIfRequestsRaceAndEndpointsFail`, at seed 55 of commit 7f048df3c.
- **How it showed.** The collector deleted a run that a listed capture read. The run had left the snapshots in epoch 49 and was back in epoch 50.
- **Cause.** The fault was in the simulation's tasks, and not in the product. A task began a merge, moved away, and came back within the attempt. `ModelTasks` then finished the old merge, and gave its inputs to the new task's captures. A real task keeps its merges and its `CapturedLayers` in one `LayerStack`, which ends when the task leaves, and it opens again from the last snapshot alone.
- **Fix.** A simulated merge ends with the task that began it.
- **Test.** The `Ledger` now checks at every commit that a run which has left never returns. Before, that showed only if a sweep came while the run was back. With the old tasks, that seed fails this check, and with the new ones it passes. There is no directed test, since 200 drains back and forth between two nodes did not stage the case.
- **On the way.** The collector was the first suspect. It deletes a run by the commit that let it go, and no longer reads the next pinned snapshot, which had hidden such a return. It has always relied on runs not returning.
