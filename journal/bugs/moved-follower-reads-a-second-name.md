# A follower that moved read a file's second name

**Symptom.** A followed file was found empty under one name, and later got a hard link whose name came first. If the link's task had just moved, the file's records came out twice. No release had this.

**Cause.** Of two names that a task first lists together, it reads the first. That is safe after a restart, where all tasks list them together. After a move, the other name's task goes on with its own.

**Fix.** A task that has moved keeps to the names that any task had open at the commit.

**Test.** `MovedFollowerTest`, which committed `["1", "1"]` before the fix.
