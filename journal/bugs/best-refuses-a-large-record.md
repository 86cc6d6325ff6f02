# `Deduplication.best` refused a large record

**Found by** a tester of the core, a model. A fix after 0.5.0 caused it, so no release had it.

**How it showed.** A record of 5 MB failed for good, though a value may have 16 MiB.

**Cause.** The operator copied records for its functions by passing them through a list in state, whose elements may have 4 MiB.

**Fix.** The key's state copies them with its value's codec (`ValueCopier`). The list has gone, so the state has the schema of 0.5.0 again.

**Test.** `JavaOperatorsTest.bestKeepsARecordThatIsTooLargeForAList`, written with the fix. Only the tester's script was seen to fail.

**Cost.** A Java pipeline that calls `best` from this release's library needs this release's nodes.
