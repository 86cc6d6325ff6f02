# A repair deleted rows that the pipeline never made

- **Found by** the independent check in `incidents/`, a model, with `repair-deletes-rows-that-it-never-made.sh`.
- **How it showed.** A script set one column of a table of customers. `repair --apply` undid a wrong flag by deleting the customer's row.
- **Cause.** `KeyChanges` took reaching epoch 1 as proof that the key had had no value.
- **Fix.** A sink says at `submit` what its place holds, and the plan's port keeps that as its `Tenancy`, which upgrades inherit. A key that the fix never writes is deleted only from a place that was empty and has no other columns. The upgrade asks about the columns again. Other such keys are marked `lastValueUnknown`.
- **Test.** `RepairsIT.onlyRowsThatThePipelineMadeAreDeleted`, and the seeded `eachRowIsAsARealRunLeavesItOrIsListedAsLeft`. Both fail on 0.5.0.
- **On the way.** Emptiness alone was not enough, since an application may add its rows after the pipeline has started.
- **Cost.** One more question to each sink at `submit` and `upgrade`. Such deletions are now left to the user in tables that 0.5.0 began to write, or that have a column such as `updated_at`. A row that somebody else adds later, with just the pipeline's columns, is still taken for the pipeline's. So is an earlier message in a topic that 0.5.0 began to write.
