# A fork in a moved copy took production's slot

**Found by** a tester of the operator's tools, a model.

**How it showed.** A cancelled pipeline was restored with `--moved` in a copy with its own secret. A fork there consumed the original's replication slot.

**Cause.** [The refusal of `--moved`](moved-copy-takes-productions-slot.md) left out pipelines that had ended. Only a plain restore leaves the note by which a fork asks for another slot.

**Fix.** `--moved` is refused there for an ended pipeline with a slot too. A plain restore works.

**Test.** `PostgresIT.aCopyBesideItsOriginalLeavesThatItsSlotAndItsGroup` has one more step. It was written with the fix, and not run without it. The tester's script expects `--moved` to succeed, so it now stops at that refusal, with exit code 2.

**What failed on the way.** Nothing.

**Cost.** Such a pipeline needs a plain restore.
