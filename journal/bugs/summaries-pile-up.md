# Summaries grew with the square of the epochs

**Found by** the independent check of the core under stress (`heirs/`), a model, as a lead. It saw 14 summaries after 24 minutes.

**Cause.** A summary has a row for each retained epoch. One was written at least every 128 changes, but only a sweep deleted old ones, and sweeps grow rarer as epochs are retained. So both the bytes kept and the bytes written grew with the square.

**Fix.** Writing a summary now deletes those before the last that is 10 s old. No change is deleted and no boundary moves, and readers already start again if a summary has gone. Beyond 131,072 epochs, summaries also come more rarely, so that each change costs at most about 1,024 rows.

**Tests.** `OldSummariesTest`, in the simulation, allows three, where a sweep alone would leave seven. It was seen to fail before the fix with a limit of two, which proved too strict for summaries that come under 10 s apart. `SweeperTest` came with the fix.

**Cost.** A listing for each summary. With 3 million retained epochs, a new leader reads up to 3,000 changes, where it read 128. Neither was measured.
