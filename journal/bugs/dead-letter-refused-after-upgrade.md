# Ways out of trouble were refused

This also covers `removed-output-cannot-be-redirected` and `brokers-of-an-input-cannot-change`.

**Found by** the tester of the operator's tools, and the last by the independent check of clients, both models.

| Script | How it showed, and its cause | Fix |
|---|---|---|
| `dead-letter-refused-after-upgrade` | `dead-letter` asked for the `--drop` or `--keep-state` of an upgrade that had yet to commit, as it was judged against the last commit. | What the newest version already lacks counts as dropped, and its own code is not tried again. Nothing new is stored. |
| `removed-output-cannot-be-redirected` | The waiting epochs of a removed output blocked all others, and only the newest code's outputs could have a URL. | A version may have a URL for a redirected output that its code lacks. The first upgrade after those epochs are out drops it. |
| `brokers-of-an-input-cannot-change` | The list of brokers counted as part of an input's place, so a pipeline could not leave a retired broker. | Other brokers are accepted if a node finds the same topics' ids there. |

**Tests.** `UpgradeTest.whatAnUpgradeWasAllowedStandsUntilItCommits` first failed with "the new code has no operator called 'tally'" and "tally can't carry on from its snapshot".
`WaitingOutputTest.theEpochsOfAnOutputThatWasRemovedCanBeRedirected` first failed with "the pipeline needs --out NAME=URL for each of [other]". `KafkaInputChangeTest` tests a new class, so it was not seen to fail.

**Designs set aside.** Refusing to remove an output with unpublished epochs would refuse most running pipelines, and its place can fail just after the upgrade.

**A lead.** A redirect from one hung sink to another had once not returned. `WaitingOutputTest.aRedirectFromOneHungSinkToAnotherReturnsWithTheProblem` stages that, and passed without any change.

**Cost.** None is known.
