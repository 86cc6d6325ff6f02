# Upgrades that misread state were accepted

This also covers `rare-keys-pass-upgrade`, `changed-aggregate-mixes-totals`, `widening-rounds-state`, `upgrade-merges-map-keys`,
`upgrade-without-timer-function`, `class-state-hides-missing-timer-function`, `swapped-connect-misreads-waiting-records`, `swapped-self-join-is-accepted` and `spreading-keys-upgrade-refused`.

**Found by** the project's own documents (`known/`), which admitted the first four, and by the independent checks of operators (`operators/`), timers (`timers/`) and the core, all models.

| How it showed | Cause | Fix |
|---|---|---|
| `--set` changed the key once the captures had expired, and records met another key's total. | The same classes were taken on trust. | State that can't be tried is refused after any change of parameters or resources too. Records that are set aside don't count. |
| A new key function changed 151 of 20,000 captured keys. | Only the first 64 kB of each log, and 2,000 events, were tried. | Whole captures are tried, a piece at a time, for up to 15 s an operator. |
| A sum became a count, and an open window gave 1001. | A total that differed was taken for a fix, and a lone aggregate was never tried. | It needs `--keep-state`. A repair is exempt, since its user says from which epoch the fix holds. |
| `long` became `float`, and 123456789 became 123456792. | Every widening counted as exact. | One that rounds needs `--keep-state`. |
| A map's keys lost a field, and the new version never started. | The clash was found only as a value was converted. | It is refused by type. |
| New code had no timer function, and crashed on an old timer. | Nothing looked. | It needs `--keep-state`. |
| The sides of `connect` before `inTimeOrder`, or of a flow joined with itself, were swapped, and waiting records were misread. | Sides were compared only for joins, and apart from their keys. | Pairs of side and key are compared, wherever records wait with their side. |
| A change of `spreading`'s keys was refused. | Hot keys and the others counted as those of two operators. | They are compared as one's. |

The new refusals are asked only of new code, so upgrades that were made still replay.

**Tests.** In the test kit's `UpgradeTest`: `sidesThatEachEventReachesMayNotChangePlacesWhileRecordsWait`, `aSumThatBecomesACountIsRefused`, `aWideningThatRoundsIsRefusedUnlessTheStateIsKept`, `aChangeThatCouldMakeTwoKeysOfAMapEqualIsRefused` and
`theTimerFunctionStaysWhileTimersMayBeSet`. In the cluster, `UntriedUpgradeTest`. Three older tests demanded the acceptances, and now demand the refusals.

`SpreadUpgradeTest` was added later. With the two operators compared apart, it failed with `could not be tried against the state of minutes-hot`.

**What failed on the way.** We thought of sparing parameters that `define` never reads, but a function may read them later. Refusing whenever the captures outlast the time
would make every busy pipeline pass `--keep-state`, which turns the check off.

Our first fix skipped the trial for a jar that differed only under `META-INF/`, where a resource may choose the key. A tester of the fixes, a model, found that (`meta-inf-resource-skips-trial`). The trial now always runs, and only a build's own notes count as no change.

**What remains.** A key that no tried record has can't be seen to change.

**Cost.** An upgrade of code or parameters takes up to 15 s longer for each operator that makes keys or totals, while the old version runs on. Without captures, `--set` needs `--keep-state`.
