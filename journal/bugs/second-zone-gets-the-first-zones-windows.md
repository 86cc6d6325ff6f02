# An INSERT's windows went by an earlier INSERT's zone

**Found by** the tester of SQL, a model, with `second-zone-gets-the-first-zones-windows.sh`.

**How it showed.** After a second `SET 'table.local-time-zone'`, rows fell in the first zone's days.

**Cause.** A table had one input, whose event time was compiled for the first INSERT.

**Fix.** A table gets an input for each different code of its event time.

**Test.** `SharedStepsTest.eachZoneHasItsOwnEventTimes`.

**What failed on the way.** Nothing.

**Cost.** Such a table is read twice.
