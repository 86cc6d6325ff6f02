# An upgrade ran held records through two versions

**Found by** the independent checks in the folders `values` and `tools` after release 0.7.0, each a model.

**How it showed.** One version multiplied in a map and divided in its function, and the other did neither. Each alone published 7. An upgrade among slow timers published 700.

**Cause.** `Holding.fits` compared only shapes. Nothing asked whether the code had changed, though held records have already passed the old steps.

**Fix.** While records are held, other code or parameters are refused, in a fork and a step back too. The leader asks again, since the last barrier may be the first to hold. `--keep-state` overrules, or a held record that crashes could never be mended.
A trial of other code no longer starts from held records. A repair that began before them may pass them on, since it has shown that the fix sends the same ones.

`Holding.fits` was to go, and stays: with `--keep-state`, only it keeps held bytes from being read as another type. The upgrade's own barrier may still begin to hold, since a task decides that before it sees the barrier. The upgrade is then refused, as it would be two seconds later.

**Test.** `HeldRecordsModelTest.norDoTheUpgradesThatAreAccepted` and `UpgradesTest.recordsThatWereHeldSinceTheClientLookedGoToNoOtherCode`.

**Cost.** An upgrade may have to wait for timers. A leader of 0.7.0 does not ask again, so during a roll only the command checks.
