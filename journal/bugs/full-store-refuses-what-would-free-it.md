# A full store refused the changes that would have freed it

**Found.** A tester of the core, a model, found it in 0.7.0 with `failed-attempt-keeps-the-store-full-for-good.sh` and `full-store-refuses-the-cancel-that-would-free-it.sh`.

**Cause.** A pipeline sets space aside for a change that makes room, but spent it only on the expiry of captures, gaps and publications. A dead attempt's objects become garbage only when the next one's start is written, and a pipeline's state only once it has been cancelled.

**Fix.** The space is spent on any entry that makes garbage, or that must come before one that does.

**Test.** `StorageTest.aFailedAttemptsGarbageLeavesAStoreThatItFills` and `aPipelineWithNoCapturesCanBeCancelledOnAFullStore` failed without the fix.

**Cost.** A restart that frees nothing can use the space up, and it is set aside again only once the store has room.
