# Commands that were overtaken, never answered, or were refused a way out

**Found by** the independent checks in `promises/`, `protocol/`, `restores/` and `release/`, all models.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `repeated-rescale-undoes-later` | A rescale was judged only by the present width. | It says what its client saw, and is refused if another has come between. | `LifecycleTest.aRequestThatOthersHaveOvertakenIsRefused` |
| `overtaken-stop-reports-success` | Any stop or resume that was overtaken counted as done. | It is refused unless the pipeline is as it asked. | The same |
| `rescale-never-returns` | It waited for an attempt that unpublished output held back. | It answers with that problem, as an upgrade does. | `LifecycleTest.aRescaleAnswersWithTheProblemThatKeepsItFromStarting` |
| `early-cancel-loses-jar` | No epochs passed for expired epochs. | The jar stays for the retention. | `LifecycleTest.aPipelineThatIsCancelledInItsFirstEpochKeepsItsJarForItsRetention` |
| `damaged-manifest-blocks-drain` | A leader without a history never asked whether to hand over. | It does. | `FailoverTest.aDamagedManifestStopsOnlyItsPipelineAndSaysSo` |
| `upgrade-refused-after-first-epoch` | No snapshots passed for collected ones. | The epoch says whether it was collected. | `ForkTest.aForkFromTheFirstEpochCanBeUpgradedBeforeItCommits` |
| `dead-letter-refused-for-old-pipeline` | Rules for new code were put to the same code. | They are asked only of a new jar or new parameters. | `OldPipelineTest`, written later. With the fix undone: `the state of copy would never expire` |

**What failed on the way.** Nothing.

**Cost.** Of two rescales that are asked for at once, the second is refused.
