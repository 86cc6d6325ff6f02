# A low fetch quota stops a Kafka output (open)

Script: `brokers/fetch-quota-stops-the-output.sh`. The independent check of the brokers, a model, found it. No code was changed, and these designs were only thought through.

**Cause.** A lane reads on to its commit, and a broker never sends a batch that is larger than the quota allows in its window.

| Design | Why it was not built |
|---|---|
| Ask for the following offsets | Each offset inside the batch gives the same empty answer and seconds of throttling, and a batch has hundreds. A takeover must read the lane's own batches in any case. |
| Believe the coordinator, or the partition's state of the producer | Neither tells a commit from an abort that came first, which is what the reading is for. |
| Begin with small batches, and grow them as fetches of that size succeed | This is the one to try next. It would mend the script, but not another writer's large batches, and it changes the size of every output's batches. There was no time to run the fault tests on it. |

Nothing is lost or doubled meanwhile, and the output goes on once the quota is raised.
