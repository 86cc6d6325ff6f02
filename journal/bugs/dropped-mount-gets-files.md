# A bare mount point passed for an output folder

Scripts: `promises/dropped-mount-gets-files.sh`, `restores/bare-mount-point-gets-first-files.sh` and `restores/bare-mount-point-after-old-release.sh`. The independent checks of the promises and of restores found them. Both were models.

**How it showed.** Files appeared under the mount point, and then either again in the real folder or never.

**Causes.** The leader checked the folder once and then worked by path, making whatever folders were missing. The store noted a folder only at its first file, so until then each leader claimed whatever was at the path. And release 0.2.0 wrote no notes.

**Fix.** A claim gives a directory an anchor, as [the store](store-mount-drops.md) has, and the note in the store names it. The leader claims and notes each version's folders at once, even while the pipeline is stopped, and tries again if that fails.
A folder that an earlier release ran with must have the owner's object, or that release's files. If any copy was absent, the epoch counts only once one listing has its mark and none of its copies.

**A wrong turn.** The first design had `submit` write the note. But a command may run on a machine where the path leads elsewhere, and the nodes would then wait for ever. So only leaders write it.
Refusing a leader that lost the race for the note failed the test that stalls a leader before each call. It now follows the winner's note.

**Tests.** In `OutputFolderTest`: `aFolderThatGoesAwayAtAnyMomentLosesNoFile`, which now also looks beneath the mount, `aFolderThatHasHadNoFileYetIsNotTakenForItsMountPoint` and `aFolderThatAnEarlierReleaseUsedIsNotTakenForItsMountPoint`.

**Cost.** A folder of an earlier release that has neither `.reprise/NAME/.owner` nor a file waits until its note is deleted. Time was not measured.
