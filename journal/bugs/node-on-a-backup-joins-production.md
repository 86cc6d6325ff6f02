# A copy of the store passed for the store

This also covers `command-on-a-backup-hits-production`, `old-release-deletes-unshown-files` and `refused-node-locks-out-old-release`.

**Found by** the independent checks of the operator's tools (`admin/`) and of restores (`restores/`), both models.

**How it showed.** A node that was started on a backup joined production, and wrote production's state and logs to the backup. Production committed
them, and lost them with the backup. `purge` and `cancel` with `--store COPY` erased production's captures and cancelled its pipeline.

**Cause.** A copy has the same secret, and a term that names production's controller. Nothing asked whether two processes shared a store.

**Fix.** A node or a client asks the controller to write a pulse at once, and deals with it only when its own store shows that pulse (`StoreProof`). Pulses are now counted.
The controller writes and the other side reads, so that `status` still needs no right to write. A node that finds itself on a copy stops, since a cluster of its own would publish to production's outputs.
A full store takes no pulse, and must still be purged. There the last pulse must match, and the asker's own store must refuse a write too.

A node also waits for the end of a controller of an earlier release, before it writes anything (`EarlierRelease`). It goes by that controller's pulse, and by whether its port still takes connections, as a paused process's does.

**Tests.** `CopiedStoreTest`. We wrote it with the fix, and saw the bug only by the scripts' earlier runs.

**What failed on the way.** At first a node refused to start beside an earlier release, which left no node once that had been stopped. Comparing the regular pulse alone was dropped on paper: a copy that is under a second old would pass. The extra messages shifted the simulation's timing, and
`StorageTest.capturesAreNotAllDeletedForRoomThatNeverComes` failed. That showed two faults in `EvictionBrake`, which were mended; our first guess found only one.

A tester of the fixes, a model, then found three more. A backup that was older than the controller ran beside production (`older-backup-runs-beside-production`), so a term now notes its store's URL, and a node looks there (`OriginalStore`).
`status` failed on a read-only store, at the proof's own write (`status-fails-on-read-only-store`). And a forwarder's open port passed for a paused controller (`forwarded-port-blocks-new-release`).

**What remains.** A node that starts on a copy, and can reach neither its controller nor the original store, makes a cluster of its own. A paused node of an earlier release that is not the controller goes unseen.

**Cost.** One write by the controller and two reads by the client for each command, and the same for each node that starts. The first start after an earlier release has stopped waits for up to 6 s. Not measured.
