# A listing that was cut off restarted its task

**Found by** the check of followed files, a model.

**How it showed.** A proxy that cut replies short cost 14 restarts in 14 s, with "Could not parse XML response". Nothing was lost.

**Cause.** Such a reply fails in the XML parser, and only failures of the connection counted as an outage.

**Fix.** The parser's count too.

**Test.** `S3FaultsTest.aListingThatIsCutOffMayPass` failed before the fix.
