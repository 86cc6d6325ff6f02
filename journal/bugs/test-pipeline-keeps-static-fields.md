# `TestPipeline` keeps static fields through its restarts (open)

- **Found by** a model, as [a lead](../leads-incidents-and-roles.md).
- **How it shows.** A count in a static field goes on through the test kit's restarts, where a cluster would lose it.
- **Cause.** The kit runs the test's own classes, and a node loads them afresh for each attempt.
- **Why it is open.** No fix was tried. A test gives the kit a lambda and records of its own classes, which fresh classes could not take, and tests that share a static field with their pipeline would break.
- **Test.** `TestPipelineTest.aStaticFieldShouldBeLostToo`, which expects the failure.
