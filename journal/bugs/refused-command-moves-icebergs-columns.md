# A refused command sent a running pipeline's values to other columns

**Found by** a model, as a lead, and then by the tester of SQL and connectors, a model.

**How it showed.** After a refused `submit`, a dropped column came back with its values, and a renamed column's values went to a new one of its old name.

**Cause.** `IcebergSink.check` replaced the note of the columns' ids before the command was accepted, and the running version writes by that note.

**Fix.** A check never changes an id that is noted. If names and the note disagree, nothing says which column the new version means, so it refuses and names the property that holds the note.

**Test.** `IcebergTableTest.aCheckNeverSendsTheRunningVersionsValuesToAnotherColumn`, which fails without the fix.

**What failed on the way.** A note for each version fell on paper, since neither a check nor a part knows its version.

**Cost.** An upgrade that still writes a column which another engine has dropped is refused, until the field or the property is removed.
