# A redirect hides earlier gaps from `find`

**Open.** The case (since [settled](../restores.md)) shows it. No code was tried, as it was found too late for a fix to have a tester.

- **Found by** a tester of the operator's tools, a model, in landing 4. Release 0.3.0 has it too.
- **How it shows.** After `--redirect`, `find` exits with 3 for a line of an earlier gap that still lies where it was published. It does not claim that there is none.
- **Cause.** `History.destination` gives the newest version for every epoch of a redirected attempt, published or not, and `GapOutput` and `CommittedOutput` look only there. They should also look in the folder of the epoch's own version.

**Tried in landing 5, and undone** (38e2e4f2). `find` also looked in each folder that had been given up, for the epochs up to its last mark. The case passed. A tester of fixes, a model, then showed that it gave the lines of
another store's pipeline of the same name as its own, that one damaged file in such a folder ended every search, and that a hung server there made each take a minute. A wrong answer is worse than "can't verify", so the bug is open again.
