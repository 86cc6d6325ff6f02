# A monitor interval of zero made a table bounded

**Found by** the check of followed files, a model.

**How it showed.** With `'source.monitor-interval' = '0 s'`, a script read the files that were there and ended.

**Cause.** Zero also stood for an option that was left out.

**Fix.** Plan version 2 refuses it. Older scripts compile as they did.

**Test.** `PipelineFileTest.aFolderIsListedAsOftenAsItsTableSays`. A script on real processes showed the fault before the fix.
