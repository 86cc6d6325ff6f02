# A log was deleted with lines that no task had seen

**Found by** the independent check in `admitted/`, a model. It was listed as a limit until another model pointed out that a running task can keep the file open.

**How it showed.** A line was appended, and the file was deleted or moved out before the next listing. The line was lost with no word. If the file was compressed instead, the pipeline stopped.

**Cause.** Files were read only by name.

**Fix.** A task keeps its files open (`OpenLogs`). When one has left the folder and its descriptor has more, it keeps its name until that has been read (`LeavingLog`), and is then judged as before. That is a history that a quicker reader could always have had, so no rule about successors, archives or rollbacks had to change. A rotated log is held for as long as it is in the folder.
With no descriptor, a declared log is read on from its archive, if just one file continues it, and that is sound, compressed and named after it. One that went with no archive while no task ran is named in `status`, until `lost=` ends that.

**What failed on the way.** At first no archive was judged while any log was being finished. The model of feeds then lost track of an earlier log of the same name, and stopped at its archive. Now only the files that match no finished log wait.

**What is left, and why.** Take a file that is read and committed, and then deleted while no task has it open. Take the same history with an append just before the deletion. Every later listing and read gets the same reply in both, since the only file that differed has gone. So Reprise must treat both alike.
In an input that declares nothing, the first is what every cleaning job does during a stop, so naming it would make each such stop a problem. A declared log is rarely deleted without an archive, so there both are named. NFS lets a file go that another machine deletes, so it is such a history even while tasks run. So is a file beyond a quarter of the node's descriptors.
The lines of a deleted file exist only in its descriptor, so a failure before their commit stops the pipeline and names the file. So do first lines that come to an empty file as it goes, since nothing can compare them with earlier files.

**Tests.** `LeavingLogTest`, and `FeedModelTest.logsThatGoWithLinesThatNoTaskHasSeen`. The tests of the search for archives now run with no descriptors, as on NFS, or they would never reach it.

**Cost.** A descriptor for each followed file, which keeps a volume from being unmounted, and a deleted file's room until the next listing. An archive that is read on is expanded into the temporary folder. Neither was timed.
