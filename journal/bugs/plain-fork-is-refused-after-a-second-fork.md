# A plain fork was refused after a second fork

**Found by** a tester of the last fixes to 0.6.0, a model.

**How it showed.** One fork replaced another in a table, with a rewind. A plain fork of that one was refused, since the table "can't be put back".

**Cause.** The check for changes by another fork counted the first fork's mark, though the rewind had undone its rows.

**Fix.** A fork stores the marks that it takes over, and its own forks inherit them.

**Test.** `GoingBackModelTest` draws that sequence.
