# Without whiteouts, a hidden copy could be lost

**Found by** the model that built the notes of moves, by reading.

**How it showed.** On a file system such as NFS, a leader notes a move and then makes it. If it died in between, and something deleted the hidden copy, the next leader took the note for proof that a reader had the file.

**Cause.** The note said that a move was about to be made, and was read as if it had been.

**Fix.** The note gets a byte once the move is made. If it has none, and both the copy and the file have gone, nothing can tell a loss from a reader that took the file. The output then does as for [an upload that has gone](destroyed-copy-behind-a-busy-reader.md): it goes on, keeps the file, and names it in `status`.

**Test.** `OutputFolderTest.aCopyIsKeptOfAFileWhoseMoveWasOnlyBegun`, which makes the notes by hand. Nothing has run on NFS.

**Cost.** One more small write for each file where there are no whiteouts, and one listing of each output directory as a leader begins. A kill between the move and that write names a file that the reader has had.
