# The upgrade check read the caller's files

**Found by** a tester of the third landing's fixes, a model. [An earlier fix](define-that-reads-a-file-cannot-upgrade.md) caused it.

**How it showed.** A definition took its number of shards from a file beside the node. The command ran elsewhere, both versions fell back on a default, and an upgrade that changed every key was taken.

**Cause.** The copies that are tried could read any file, but the command's files need not be the node's, nor what they were when the state was made.

**Fix.** Only the classes of Log4j, Logback and SLF4J may read. Any other read makes the state untried.

**Test.** `UntriedUpgradeTest.aDefinitionThatReadsIsUntriedSinceANodeMayHaveOtherFiles` replaces `aDefinitionThatOnlyReadsIsTried`, which demanded that the same upgrade be taken. It was not run without the fix. No test of the project's own shows that a logger may read.

**What failed on the way.** We weighed counting only missing files, but a file that was edited misleads too.

**Cost.** A stateful pipeline that reads a file needs `--keep-state` for each change of code or parameters.

## A read that deletes

A logger may read files in the check, but `Files.newInputStream` with `DELETE_ON_CLOSE` and a `JarFile` with `OPEN_DELETE` counted as reads. This was a lead, and no logger is known to do it. Both are now refused by their arguments.
`ConfinedLoggerTest.aReadThatDeletesIsRefused` failed first for each, since the file was gone.

The same class shows that a logger may read and may not write, which `UntriedUpgradeTest` no longer reached.
