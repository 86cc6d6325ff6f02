# A stopped pipeline kept expired logs

- **Found by** the independent check in `protocol/`, a model.
- **How it showed.** A pipeline was stopped in its first epoch. Its logs and staged output stayed in the store after they had expired.
- **Cause.** No sweep followed the end of the capture's grace.
- **Fix.** A stopped pipeline is swept again from time to time, since [the fix of purges](purge-misses-open-epoch.md).
- **Test.** `StoppedSweepTest`, written a landing later. With that fix undone, it failed with `[LOG, LOG, OUTPUT, OUTPUT, OUTPUT, OUTPUT, STATE] not to contain [LOG, OUTPUT]`.
- **Cost.** Not measured.
