# A pipeline that was never restored is refused a new output

**Mended** in landing 4. Release 0.3.0 has no such check.

- **Found by** a tester of fixes, a model, at the end of landing 3.
- **How it shows.** The leader has changed, an input's name was used again, and the output has been quiet for longer than the retention. `upgrade --out` then says that the store was restored, and that records would be lost.
- **Cause.** `LostHistory` takes an earlier leader's note of files for one from a lost history. [A relative](settled-restore-refuses-a-new-output.md) had the same look.
- **Fix.** Unless an output has stopped, the command now judges a node's note as the node does when it starts. One whose epoch has expired, and which is older than the last commit, shows no restore.
- **Test.** `RestoredInputsTest.anEarlierLeadersNoteIsNoLostHistorysOnceItsEpochHasExpired` first failed with that refusal.
- **Set aside.** To let any later commit settle any note was shorter, but a store that is put back under running nodes would have lost its only check. A record of each leader's last commit would grow without bound.
- **Cost.** Say that no node has told a restored store, and that its outputs stay quiet until the epochs from around the restore have expired. A new `--out` is then accepted, where it was rightly refused.
  The store looks just as it does here. Once an output has stopped, the note counts as before.
