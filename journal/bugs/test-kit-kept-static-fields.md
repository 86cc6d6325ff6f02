# The test kit kept static fields through its restarts

**Found** by a tester of an earlier release, a model.

**How it showed.** A pipeline that counted in a static field passed its test, and lost the count on a cluster.

**Cause.** Each restart defined the pipeline again, but with the same classes.

**Fix.** If `check` finds that an event changes what a static field holds, each start of a task loads the classes anew. Failing the test at that finding would also have failed a harmless cache.

**Test.** `TestPipelineTest.aStaticFieldIsLostToo`, which was expected to fail until now.

**Cost.** Each definition's class is checked once. Only a pipeline with such a finding pays for loading. A definition that can't be copied keeps its statics, and so does a field marked `@Replayable`.
