# Code that caught its refusal passed the upgrade check

**Found by** a tester of the third landing's fixes, a model.

**How it showed.** A definition read its number of shards from a file, and fell back on a default if that threw any `Throwable`. An upgrade that changed the number, and so every key, was taken.

**Cause.** Both confined copies caught `Confined.Refused`, used the default and agreed. Nothing asked whether a call had been refused. Reads were allowed soon after the find, which mended the script, but not code that writes or connects.

**Fix.** `DryRun` asks after each trial, and a refusal makes the state untried.

**Test.** `UntriedUpgradeTest.codeThatCatchesItsRefusalIsUntried` failed first, with `Expecting code to raise a throwable`. A variant of the script that also writes a file is refused. A stateful pipeline that logs to the console with Log4j 2.24.3 is still tried and upgraded.

**What failed on the way.** Nothing.

**Cost.** A pipeline that writes or connects for only some records, or whose library tries that and carries on, now needs `--keep-state` for a change of code or parameters. Before, the other records decided.
