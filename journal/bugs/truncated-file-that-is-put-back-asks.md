# A truncated file that was put back asked

**Found by** the check of the promises, by a model. The rule that any other file under a name asks caused it, so release 0.7.0 did not have it.

**How it showed.** A followed file was truncated, and the pipeline stopped and said to put it back. A whole copy was moved into place, and waited for `reprise answer`.

**Cause.** Nothing remembered that this very file had been asked for.

**Fix.** A stop at a file that was changed in place is noted, as it was under `repeats=new`. An attempt that starts with that note reads on in a file that has what was read, whatever its id. A stop at another file under the name is not noted, since a feed that replaces its batches may well deliver an equal one.

**Test.** `ReplacedFileTest.aCopyThatIsPutBackAfterATruncationIsReadOnOnce`.

**Cost.** A feed that truncates a file, and then renames an equal batch over it, is read on if a task sees the truncation. So is one that overwrites the file in place.
