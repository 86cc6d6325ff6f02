# Replayed code may read any local file

**Found by** reading the code, by a model. It is open, and no fix was built.

Confined code can send nothing, so what it reads can reach only the command's output, a bundle or a kept test. The rules that were weighed:

| Rule | Why not |
|---|---|
| No reads, as in a sample | A pipeline with a file of settings could then be replayed only with `--allow-io`, which repeats its side effects. |
| Only paths that parameters name | The same holds for a path that is a constant, or that a library probes. Whoever wrote the bundle also chose its parameters. |
| Only what production read | Captures don't record that. It would be a new format. |

None would stop code that means to pry, since confined code may use `Unsafe`. That takes the operating system's sandbox, which an engineer can put around the command.

Tests that 0.7.0 kept stay unconfined by choice, so that they still pass.

**Test.** `ConfinedHabitsIT.codeReadsNoFileThatProductionNeverNamed`, which is expected to fail.
