# A node made a new store on a bare mount point

**Found by** the check of the promises, by a model, from the manual.

**How it showed.** The manual said so.

**Cause.** An empty folder is how every store begins.

**Fix.** A node notes the file system of its store in its own folder (`StoreMount`), and does not start if the store is empty and on another.

**Test.** `StoreMountTest`. It was written with the fix.

**What failed on the way.** Refusing every empty store would also refuse one that was deleted on purpose. A node with an empty folder of its own still can't tell.

**Cost.** One small file on each node.
