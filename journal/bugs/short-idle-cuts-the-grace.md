# A short `idle` cut the grace of a task's own partitions

- **Found by** a tester of the promises, a model, with `short-idle-cuts-the-grace.sh`.
- **How it showed.** With `idle=1s`, two files were idle. One woke and stayed busy, and the other's record came 2.5 s later. It was late at a parallelism of 1, and on time at 2.
- **Cause.** A source's task gave its own partitions the lesser of `idle` and 5 s, while a consumer gives those of other tasks 5 s.
- **Fix.** They have the whole 5 s while any partition of the task is awake. So do those of a task that restarts with all of them idle.
- **Test.** Three cases of `GraceTest` failed with `Expecting empty but was: [1]`.
- **Set aside.** A grace that outlasts the partition that woke would delay each burst's windows by 5 s. A consumer also ends its grace once all are idle again, so results would still depend on the parallelism.
- **Cost.** With an `idle` under 5 s, windows can close up to 5 s after a quiet spell ends, as they did at a higher parallelism. Idleness is logged, so replay needs no rule.
