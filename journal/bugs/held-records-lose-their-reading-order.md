# Held records lose their reading order in a rescale

**Found by** the check of timers, a model, before any release. **Fixed,** but for the case at the end. `HeldRecordsModelTest` covers it.

**How it shows.** One task [held records](../records-held-over-a-barrier.md) whose results go to a compacted topic. After a rescale to three tasks, keys of the topic ended with a row that was not the last one read.

**Cause.** Held records have no reading positions. An operator held none if several tasks could write one key of an output, but that was judged at the present parallelism.

**Fix.** An operator whose results reach any output with a key holds nothing. An upgrade that sends a holding operator's results to a new output is refused.

**What is left.** A plan does not say whether a JSON output has an envelope. So an upgrade that gives an existing output its first keys is not refused, and among the held records' rows any may win.
