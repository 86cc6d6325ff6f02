# Replays repeated a function's side effects

**Found by** the check of moving from Flink, which a model ran on 0.6.0.

**How it showed.** A function told another system of 20 parcels, and one `trace` told it of them again.

**Cause.** Only the background audit and a node's queries confined the code that they ran. Every command ran it as it was.

**Fix.** Each command that runs a pipeline's code confines its whole process, unless it is given `--allow-io`. The refusing thread prints "cannot verify" with the call and the pipeline's lines, and ends the process. Code can catch an error, so a refusal that only threw would have to be checked for before each verdict and each file, in a dozen places.
`repair --apply` first resumes the pipeline, if it has stopped it. A trial on a node does the same by its reply.

**Test.** `SideEffectsIT`. The shared script showed the bug on 0.6.0.

**What was left out.** Commands let code read local files, which samples don't. A read changes nothing, and refusing it would have cost every pipeline with a file of settings its replays. JUnit tests stay unconfined, since a kept test of 0.6.0 that loads native code or logs to a file would begin to fail, and its classes are the test's own.

**What failed on the way.** Netty's buffers could not be loaded, since they probe the JVM and call `mkdirs` on the temporary folder. So calls that name only the code's own temporary files are let through.

**Cost.** One operator that does I/O stops a whole `audit`, and one pipeline a whole `apply --try`.
