# A late pulse made a joining node take its store for a copy

- **Found by** seed 1224 of the simulation, once a purge made one more request.
- **How it showed.** A node quit, saying that its store is a copy.
- **Cause.** Three answers that the store lacks count as proof. They counted even if all three repeated one pulse, which an earlier write can hide by landing late.
- **Fix.** Within a term, an answer counts only if it is fresh or has another pulse.
- **Test.** `StoreProofTest`, which was written with the fix. The seed failed without it and passed with it.
- **Cost.** A node on a copy keeps asking, and does not quit, while the original's controller can't write.
