# Leads about restores

**`restore --moved` may keep production's Kafka group.** It keeps the group only where it should. A model stopped a cluster, copied its store and restored that with `--moved`, and the group went on from offset 1 to 2. In a copy with a secret of its own, `RestoreCheck` refuses `--moved` for a pipeline with a group. That was read, and run only for a pipeline that also had a slot.

On the way, the assertion about the group in `PostgresIT.aCopyBesideItsOriginalLeavesThatItsSlotAndItsGroup` proved empty, since a script's `group.id` counts only with `group-offsets`. Its script now has that, and the test still passes.
