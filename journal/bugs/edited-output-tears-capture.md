# Editing a published file tore its capture

Script: `known/edited-output-tears-capture.sh`. The project's own documents admitted it.

**Cause.** On the store's file system, a published file was a hard link to the staged part, which the capture shares. The link also checked no checksum.

**Fix.** Output is always a checked copy. Only a copy within one store, as for a fork, is still a link. Files that earlier releases published stay linked.

**Test.** `DirectoryStoreTest.aCopyInAnotherDirectoryIsCheckedAndSharesNothing`.

**Cost.** Output on the store's file system is written twice, and takes room twice while its capture is kept. Not measured.
