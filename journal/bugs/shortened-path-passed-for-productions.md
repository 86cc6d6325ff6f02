# A shortened path passed for production's

The second independent check of chains found this, a model.

**How it showed.** A fix read `orders` in place of `staging/orders`, and its replay was identical.

**Cause.** The store has only the absolute path, so a relative one matched any place that ends with it.

**Fix.** It does not match if this machine has both, and they differ.

**Test.** `UnsoundReplaysIT.aFolderIsNotAnotherWhosePathEndsAlike` fails without the fix.

**Cost.** A machine that lacks either folder still can't tell. That needs the path as the script wrote it, which is not stored.
