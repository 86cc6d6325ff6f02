# Three more ways to double or skip a followed file

The second check of the clients, a model, found these.

| Script | Cause | Fix | The test's failure before it |
|---|---|---|---|
| `hard-link-doubles-without-birth-times` | With no time of birth, the JDK gives that of the last change. So each write gave the file a new id, and the first of its names in order was taken for the one being read. | Second names go by the inode. | `FollowedFolderTest.aHardLinkIsKnownThoughItsFilesIdChanges`: `expected: "b" but was: null` |
| `rescale-revives-lost` | A rescale makes a version, and `lost=` held for each version's first listing. | It lapses once any version of the same request has committed. | `StepBackTest.aRescaleDoesNotRenewAWaiver`: `expected: 5L but was: 6L` |
| `first-epoch-other-spelling-skips-deleted` | A step back compared URLs as text, and owed nothing if they differed. | It compares places, with links resolved. If the folder is no longer followed, the step is refused. | `ReadSinceTest.anotherSpellingOfTheFolderOwesItsFilesToo`: `Expecting actual: []` |

**Cost.** None that was measured.

**What the fix broke.** A model that tested it found `step-back-ignores-lost`. A step back commits an empty epoch under its own request, so its `lost=` lapsed before it was used. That epoch no longer counts.
`StepBackTest.aStepBackMayGiveUpAFile` waited in vain for output before that.
