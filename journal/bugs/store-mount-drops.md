# A bare mount point passed for the store

Script: `known/store-mount-drops.sh`. The project's own documents called this case unexamined, and a model wrote the script.

**How it showed.** The store's path was an empty directory for 5 s. The node wrote an epoch's state, output and log there, and committed and listed the epoch once the mount was back. The capture was torn and the state lost.

**Cause.** `DirectoryStore` made any folder that was missing, its root included, and listed a missing one as empty.

**Fix.** The first node makes an anchor, a folder with a random name. Every write begins as a draft in that folder, which nothing makes again, and is then linked into place. So a write under a dropped mount fails
however briefly the mount is away. Every answer of "absent" looks for the anchor first. Commands use the anchor too.

**Designs set aside.** Not creating the root is too little, since a mount point exists. Checking the store's identity after each write misses a mount that drops and returns in between. An anchor with a fixed name
would be made in the mount point by any node that was started there.

**What is left.** A node that starts without the mount makes a new store beneath it, as it can't tell that from a first start. It can't harm the real one, and fails with a clear message once the mount is back.

**Test.** `DirectoryStoreTest.aBareMountPointTakesNoWriteAndCallsNothingAbsent`.

**Cost.** One `stat` for each listing and each absent object. Not measured.
