# An input with no snapshot began late, and took any slot of its name

**Found by** the independent check of PostgreSQL in 0.5.0, a model.

**How it showed.** Rows that were inserted after 15 epochs were never read, since a transaction on another table was open.

**Cause.** The server begins a slot only after the open transactions, and can decode nothing from before it. The input made its slot in the background while epochs committed. Until it had committed a place, it also took any slot of its name for an earlier attempt's.

**Fix.** With `snapshot=false`, `open` returns only once the slot exists, so no epoch ends without it, and it fails with the reason after 10 s. The server goes on making the slot meanwhile. `submit` returns before the tasks run, so planning waits for the open transactions too, and refuses after 10 s. The script passes by that refusal. Each input draws a number when it is planned, and the statement that makes the slot writes that number and the slot's first place to the log. A reader with no place takes a slot only if it still begins with that message. An input that 0.5.0 planned has no number, and takes its slot as before.

**Test.** `ChangeSourceTest`: `anInputWithNoSnapshotDoesNotOpenUntilItGetsEveryLaterChange` and the two before it. They were written with the fix, and fail on the code before it.

**What failed on the way.** An earlier try only reported a delay while epochs went on, and refused the slots that 0.5.0 had made. Making the slot at `submit` would leave one behind whenever a later check refuses the pipeline.

**Cost.** A long transaction holds up the start of the whole pipeline. Changes between the return of `submit` and the first epoch may still precede the slot. A server that crashes between making the slot and writing its message leaves one that must be dropped by hand.
