# A redirect could still wait for the place that it left

This also covers `redirect-command-hangs-on-old-mount`, which the fix for `second-fork-repeats` caused, and `redirect-calls-the-hung-sink-again`.

**Found by** the second landing's tester of clients, a model.

| Script | Cause | Fix |
|---|---|---|
| `redirect-waits-for-hung-claim` | A new leader blocked as it claimed a hung folder, and only a try at an epoch could be abandoned. | Any other call that has taken 5 s is left behind once an epoch waits. |
| `redirect-command-hangs-on-old-mount` | The command resolved the links of every place that the pipeline had had. | A path that takes 3 s is taken as it is spelt (`RealPaths`). |
| `redirect-calls-the-hung-sink-again` | URLs that differ only in options are one place, so the leader opened the old one to hand over. | For a redirected epoch it gives that up after 10 s, as it already did on a failure. |

**Tests.** `WaitingOutputTest.aRedirectGetsPastAClaimThatNeverReturns` first failed with "the condition never came to hold". `aRedirectGetsPastAHandoverThatNeverReturns` and `RealPathsTest` were written with their fixes, and were not seen to fail.

**Cost.** A call that ignores its interrupt keeps a thread. A place whose handover was given up may not notice a later restore.
