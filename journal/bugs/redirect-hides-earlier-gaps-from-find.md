# A redirect hid earlier gaps from `find`

**Found by** a tester of the operator's tools, a model, in landing 4. Release 0.3.0 has it too. It was mended in landing 5, but for one narrow form.

**How it showed.** After `--redirect`, `find` exited with 3 for a line of an earlier gap that still lay where it was published. It did not claim that there was none.

**Cause.** `History.destination` gives the newest version for every epoch of a redirected attempt, published or not, and `GapOutput` and `CommittedOutput` looked only there.
No other tool reads an output's folder: `try`, `repair` and `trace` read what captures pin in the store.

**Fix.** Both also look in `History.formerPlaces`: the folder of the epoch's own version, and those of the redirects since. A file that two of them have counts once.

A place is given up for a reason, so looking there plainly would have made two new bugs. It may be unreadable, which must not fail the search, so its epochs are then only reported as not searched.
After a restore it has the lost history's files, under names that later epochs use again, so it counts only for epochs that committed no later than its newest mark says.

**Tests.** In `UnsearchedTest`, `aGapsLineIsFoundOnceWhereverARedirectLeftIt` and `theFilesOfALostHistoryDoNotPassForALaterEpochs` failed without the fix. `aFolderThatWasGivenUpAndIsBrokenHidesNoOther` holds the other side, and passed before too.

**Cost.** A search that reaches a gap from before a redirect lists each former folder once. If that is on a server that has gone, it waits for the request to fail.

**What is left.** The history forgets a version that is replaced before any attempt has run it. So if a stopped pipeline is redirected, and is given yet another place before it resumes, `find` still can't verify the gaps that went to the first.
[A case](../../faults/known/admin/find-forgets-a-folder-of-a-stopped-pipeline.sh) shows that. Keeping such versions was set aside on paper: the list also says which input files were given up, and whether an earlier release published to a folder.
