# `altered=ignore` excused a later migration

**Found by** the independent check of Kafka, PostgreSQL and the lake (`outside`), by a model.

**How it showed.** A migration that ran while the table's rows were being read passed in silence, and the copy kept the old amounts.

**Cause.** The changes begin where the rows end, and that place got a new excuse if the task had started with its version.

**Fix.** It gets one only if the rows had already ended when the task started.

**Test.** `TableWatchTest.theEndOfTheRowsRenewsAnExcuseOnlyForAVersionThatBeginsThere`.

**Cost.** None.
