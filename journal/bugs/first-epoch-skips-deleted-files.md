# Going back skipped input that had been deleted

Each of these ran on after a step back or a fork without a followed file, and said nothing. Models found them in independent checks: of the connectors, the protocol, administration and the clients, and the later ones of the operator's tools.
The tests are in `ReadSinceTest`, unless another is named.

| Script | Cause | Fix |
|---|---|---|
| `first-epoch-skips-deleted-files`, `first-epoch-skips-deleted-input` | The debt was hung on the starting snapshots, and epoch 1 has none. | The inputs come from the version. A snapshot that holds only the debt counts as none, so the planned starts stand. An input that was added later is refused instead. `StepBackTest` has the first case. |
| `step-back-skips-file-read-by-old-release` | Release 0.2.0 remembered no deleted file. | A commit whose files do not add up to its count of records is not stepped over. |
| `step-back-over-expired-epochs-skips-file` | A deleted file was forgotten without trace when its name came back. | That counts as forgetting, and a hole in the commits is then not crossed. |
| `fork-from-held-epoch-skips-deleted-file` | An ended pipeline's last commit was collected in spite of a hold, and its absence passed for nothing read. | It stays while any capture does, and the step is refused if it has gone. Only the refusal has a test. |
| `slow-step-back-skips-deleted-file` | The client looked before it copied the state. | It looks again afterwards, and the leader adds what its last commit shows. |
| `step-back-forgets-a-missing-file` | Notes of files that no commit covered were not read, and were swept. | They are owed too, and stay as long as the last commit. |
| `lost-option-never-lapses`, `lost-option-hides-a-later-loss`, `lost-option-waives-later-losses` | `lost=` went by the name for ever. | It holds for the first listing of a version that has not committed, and is not inherited. The tests are `FollowedFolderTest`, `InputUrlTest` and `StepBackTest`. |
| `fork-overwrites-the-group` | A fork inherited `group=`. | It has the default group instead. The test is `InputUrlTest`. |

**What is left.** The leader's addition misses a file that was committed, deleted and forgotten between the client's last look and its request. A fork can't know of a file that its parent reads and loses after that look, before the fork runs.
A rescale makes a version, so it lets a `lost=` that is still in the URL hold for one more listing. A source of the user's own still hears of a fork's commits under its parent's URL.

**Cost.** The client reads the commits twice. This was not timed.
