# On a full store, records waited beside captures

This also covers `full-store-cannot-start`.

**Found by** the project's own documents (`known/`).

**How it showed.** Another program took what two rounds of eviction had freed, and 1 MB of records then waited ten minutes beside 20 MB of captures. And a node that was restarted on a full store
could not start, so nothing could expire a capture.

**Cause.** [The brake](../evicting-in-vain.md) asked only whether captures were being listed. A starting node's probe, and its claim to be controller, must write before any leader can delete.

**Fix.** A leader whose commit is half an epoch late on a full store says so, through the controller, to all others. Every brake is overruled while any does.
The probe and the claim delete pipelines' padding until they fit (`Padding`), which stores of 0.3.0 have too. A leader that can't put its padding back counts the store as full.

**Tests.** `StorageTest.capturesAreNotKeptWhileRecordsWaitForTheirRoom` and `aClusterThatIsRestartedOnAFullStoreMakesRoom`. Each fails with its fix taken out.

**What failed on the way.** `StorageTest.aStoreThatIsFarTooFullGetsMoreRoomInTime` then failed, since a capture that slipped in during a later round passed for proof of room. That is mended in the brake.

**Cost.** Where deleting brings no room, as on MinIO for five minutes, a pipeline that can't commit now costs every capture that is not held. The brief puts records first.

**The script's own race.** It gives up with "the pipeline got the room first" if the records get through while the other program is still filling the store. Since the fix, the leader frees room again and again meanwhile,
so that happens in some runs: three of four, in the second and third landings. The fourth was right. With the other program leaving 8 KiB in place of 96, the script was right on the mended code and showed the bug on 0.3.0, once each.
