# A fork skipped its rewind in silence

**Found by** the independent check of the operator's tools, a model, after 0.7.0.

**How it showed.** A pipeline was cancelled while its table refused a row. `fork --from-epoch --republish` succeeded with no warning, and the undone rows stayed.

**Cause.** The rewind was dropped unless the parent had ended and its manifest said that all was published. Only `--tables rewind` was refused. So a parent that was merely stopped, or whose manifest was a moment behind its leader, had the same effect.

**Fix.** The command first finds the places that are owed a rewind, whatever state the parent is in. It then refuses if the parent has not ended, or if any ended relative has epochs waiting for such a place, since those could land on newer rows. A step back checks the relatives too.
Only the output in question counts, and the leader's word is taken over the manifest's.

**Test.** The mishaps `STUCK_PARENT`, `STUCK_SIBLING` and `STOPPED_PARENT` of `GoingBackModelTest` failed without the fix.

**Cost.** A fork into the table of a parent that has not ended now needs `--tables keep`.
