# Tests and side processes ran with the faulty optimisation

- **Found by** the review of the manual's caveats, by a model.
- **How it showed.** Only the launcher passed `-XX:-SplitIfBlocks`. The node's own side processes, for audits, queries and trials, lacked it too. No wrong answer was seen.
- **Cause.** See [the compiler's bug](compiler-folds-two-rare-branches.md).
- **Fix.** Those processes and new projects pass it. It is read-only in a running JVM and is no compiler directive, as a trial showed, so `SoundCompiler` excludes every method from C2 in a test that lacks it.
- **Test.** `SoundCompilerTest`. It was written with the fix.
- **Cost.** Such tests run on C1 alone. Methods that were compiled before the first test stay.
