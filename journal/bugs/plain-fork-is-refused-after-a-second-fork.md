# A plain fork is refused after a second fork

**Open,** with [a case](../../faults/known/tables/plain-fork-is-refused-after-a-second-fork.sh). A tester of the last fixes, a model, found it.

**How it shows.** One fork replaced another in a table, with a rewind. A plain fork of that one is refused, since the table "can't be put back".

**Cause,** as the tester read it. The check for changes by another fork counts the first fork's mark, though the rewind undid its rows.

**Why it is open.** It was found minutes before the last landing, and no fix was tried.
