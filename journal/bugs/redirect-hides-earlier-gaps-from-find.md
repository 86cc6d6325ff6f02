# A redirect hides earlier gaps from `find`

**Open.** [The case](../../faults/known/admin/redirect-hides-earlier-gaps-from-find.sh) shows it. No code was tried, as it was found too late for a fix to have a tester.

- **Found by** a tester of the operator's tools, a model, in landing 4. Release 0.3.0 has it too.
- **How it shows.** After `--redirect`, `find` exits with 3 for a line of an earlier gap that still lies where it was published. It does not claim that there is none.
- **Cause.** `History.destination` gives the newest version for every epoch of a redirected attempt, published or not, and `GapOutput` and `CommittedOutput` look only there. They should also look in the folder of the epoch's own version.
