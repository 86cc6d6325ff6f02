# Files that were away were forgotten, or guessed at

This covers `restart-without-mount-doubles` and `forgets-before-500-files`, from the check of the connectors (a model), and `old-files-return`, `slow-copy-doubles` and `reused-name-skips-lines`, which the project's own documents admitted.

**How it showed.** Hundreds of files were output again after a folder or a sub-folder had been away. A file that was put back by a slow copy was read twice, and a new batch that began like the old one lost its first line with no word.

**Cause.** The directory's identity was only in memory. Each task kept 500 / parallelism deleted names, though names go by hash. A forgotten file that returned counted as new, and pushed out the next. Half of a copy was compared only with the end of what had been read.

**Fix.** Cursors note the directory's inode, and checksums of the file's first two lines. Every task counts the whole input's deletions, and never forgets a name that is listed. A snapshot says how new the newest forgotten file was,
and an unknown file that is no newer waits and is named. A shorter file that starts like the old one waits too.

**Not mended.** A longer file that was written anew with the same start is still read on from the old position, since the manual promises that, and nothing can tell a restored file from new records. `status` now names it for 10 minutes.
On S3 a forgotten object that is put back has a new time, and is read again.

**Tests.** `FollowedFolderTest`: `aMountThatIsMissingAtARestartIsWaitedFor`, `filesThatWereAwayWhileOthersCameAreNotReadAgain` and `aFileThatIsSlowlyPutBackWaitsAndAShorterOneWithOtherLinesDoesNot`.

**Cost.** After 500 deletions, a new file that is moved in with an old time waits until it is touched.
