# An INSERT's windows went by an earlier INSERT's zone

**Found by** the tester of SQL, a model, with `second-zone-gets-the-first-zones-windows.sh`.

**How it showed.** After a second `SET 'table.local-time-zone'`, rows fell in the first zone's days.

**Cause.** A table has one input, whose event time is compiled for the first INSERT.

**Fix.** One input can't have two watermarks. So `EventTimeZones` refuses a query that goes by such a time in another zone, and says to declare the table again.

**Test.** `SharedStepsTest.eachZoneHasItsOwnEventTimes`.

**What failed on the way.** A second input was first added without asking. A tester, a model, found that `--in` then missed it, and that both took one slot of PostgreSQL.

**Cost.** Such a script must be edited.
