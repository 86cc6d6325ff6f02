# A node that joined had every pipeline list every server

**Found.** A model found it in the study of a fleet's storm: 80 listings for 20 pipelines on four servers.

**Cause.** A starting node tells the store of commits that the store has lost, so each leader looked for such reports whenever the roster gained a member.

**Fix.** A node's heartbeat says whether it reported any, and the controller names those nodes with each roster. Leaders look only when there is a new one. A node of 0.7.0 does not say, and counts as one.
Moving the reports to the manifest's server would have changed where stored objects are, and left one listing for each pipeline.

**Test.** `SlowHandoverTest.leadersListFootprintsOnlyForANodeThatHasReportedSome` failed without the fix.

**Cost.** None is known.
