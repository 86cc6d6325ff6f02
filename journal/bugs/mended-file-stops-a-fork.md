# A mended followed file stopped a fork or a step back

**Found by** a tester of the clients, a model. [The check for replaced files](unread-file-is-replaced-by-a-longer-one.md) caused it.

**How it showed.** A pipeline failed at a file's first line. The line was mended, and a fork then stopped because the file "was replaced".

**Cause.** The parent's notes say at which file it failed, but only their sightings reached the fork's snapshot.

**Fix.** The files to read again now include an entry that says so (`FileRead.mendable`), and a restart reads its notes by the same way.

**Test.** `ReadSinceTest.aFileThatCouldNotBeReadMayBeMendedFirst` first failed with "was replaced before any of its records had been read", whether or not a commit had the file.

**Cost.** None that we know of.
