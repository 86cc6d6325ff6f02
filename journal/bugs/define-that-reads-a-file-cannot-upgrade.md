# A pipeline whose definition does I/O could not be upgraded

This also covers `pipeline-with-log4j-cannot-upgrade`.

**Found by** the tester of clients in the third landing, a model. An earlier fix caused it.

**How it showed.** A pipeline with a static logger, or whose `define` reads a file, was refused every upgrade, also with `--keep-state`.

**Cause.** The check of what state means loads both jars confined, so that trying records has no effects. It also used those copies, unguarded, just to see the shape of each version.

**Fix.** The shapes come from ordinary copies, as the plan does. Only records go to the confined ones, and a refusal there counts as untried, which `--keep-state` overrules.

**Tests.** `UntriedUpgradeTest.aDefinitionThatDoesIoIsOnlyUntried` and `anOldDefinitionThatDoesIoIsOnlyUntried` failed first, with `Confined$Refused: java.nio.file.Files.exists is not allowed in a sample`.

**What failed on the way.** We weighed lifting confinement while the definition runs, so that such code could be tried. A file or socket that it opens there would then be written to by the records that are tried.

That fix alone left a pipeline with Log4j needing `--keep-state` for every upgrade, which 0.3.0 did not. So the copies that are tried may now make the calls that only read files or ask about the machine.
`aDefinitionThatOnlyReadsIsTried` failed without that, as its state `could not be tried`. The two tests above now change a file instead. Log4j 2.24.3 and Logback 1.5.18 were run in such a copy, with no
configuration and with a console's, and met no refusal. Log4j with a file's appender reported the refusal and went on without that file.

**Cost.** If a definition writes a file or opens a connection, its state is never tried, so each change of its code or parameters needs `--keep-state`.

## A definition that no node would run

This was a lead of the same tester. `submit` accepted a `define` that calls a setter which nodes refuse, and with the fix above `upgrade --keep-state` would have too. New code is now planned with a node's refusals.
`UntriedUpgradeTest.aDefinitionThatNoNodeWouldRunIsRefusedWhateverIsKept` failed first, with `Expecting code to raise a throwable`.
