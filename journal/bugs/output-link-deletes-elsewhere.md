# A link in an output folder had the node delete what was behind it

Script: `guards/output-link-deletes-elsewhere.sh`. The independent check of the guards, a model, found it.

**How it showed.** A symbolic link among an output's marks made the node delete another pipeline's files.

**Cause.** `DirectoryStore` followed links as it listed, and `OutputFolder` deleted whatever sorted before the newest mark.

**Fix.** An output's directory is opened as a view that lists no link, and refuses a name that leads through one. Only names in the form of a mark, a copy or a note are deleted. A mark may name only its own copies, and plain file names.

**What is left.** Java can't make a link or a folder relative to an open directory, so the path is checked just before it is used. A reader that swaps in a link in between can misdirect one step, but only on a name of that form.

**Tests.** `OutputFolderTest.nothingBehindALinkIsTouched` and `aMarkThatNamesOtherFilesMovesNone`.

**Cost.** An `lstat` for each part of each name. Not measured.
