# After a restore, a redirected sink may not skip a repeat (open)

- **Found by** a tester of fixes, a model, in landing 5. The case is `faults/known/sinks/redirect-after-restore-refuses-a-repeat.sh`.
- **How it shows.** A user's sink is rightly stopped after a restore, and is redirected to an empty place. That takes the first epoch, its answer is lost, and it skips the repeat. The output stops for good. Nothing is lost.
- **Cause.** A refused epoch is owed by the output's name, and not by its place. So the new place must read it in the very call that succeeds.
- **What was considered.** Two fixes were dropped on paper. If the notes of parts excuse an owed epoch, a redirect back to the place that was refused loses records in silence.
  If the notes name the URL too, a sink whose server has only moved is stopped for a rightful skip. Neither helps a sink that checks times, which gets no notes.
- **Way round.** Redirect to a third place, or empty the new one so that it reads the epoch again.
