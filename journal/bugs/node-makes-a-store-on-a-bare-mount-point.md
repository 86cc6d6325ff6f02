# A node made a new store on a bare mount point

**Found by** the check of the promises, by a model, from the manual.

**How it showed.** The manual said so.

**Cause.** An empty folder is how every store begins.

**Fix.** A node notes the file system of its store in its own folder (`StoreMount`), and does not start if the store is empty and on another.

**Test.** `StoreMountTest`. It was written with the fix.

**What failed on the way.** Refusing every empty store would also refuse one that was deleted on purpose.

**A new node,** which has no note, could not tell until 0.8.0. It now makes no store under a mount point that `/etc/fstab` names and that is not mounted (`aNewNodeMakesNoStoreUnderAMountThatItsMachineLacks`). If only a script mounts the store, the machine looks just as it does at a cluster's first start. An option for that start would be a step in every first deployment, and once in a shared unit file it would guard nothing.

**Cost.** One small file on each node.

**A gap in that guard,** which a tester, a model, found before its release. Only the store's path was freed of links, so a mount point that `/etc/fstab` names through one was missed. Both are now resolved (`aMountPointMayBeDeclaredThroughALink`).
