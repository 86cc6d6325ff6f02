# Following keys took seconds for each step, and `apply` could not answer

**Found** by the second tester of [that analysis](../following-keys.md), a model.

**Cause.** Each function's digest walked all the library code that it reaches, and resolved every instruction anew.

**Fix.** Each method's outline, and each class's index, is made once for a jar. These are single runs on three cores of a busy machine, for two jars with 30 functions that each call Jackson.

| Change | Seconds |
|---|---|
| Before | 46 |
| Outlines and indexes | 14 |
| Also one digest for each helper method, and both jars at once | 7 |

Taking a library by the bytes of its classes would be quicker, but any new version of it, and any fix in another package of the user's, would then ask.

`apply` now takes `--keep-state NAME/OP`, which `RepairIT.applyCanAnswerForAnOperatorsState` tests. It is no setting of the file, where it would go on excusing every later change.

**Left.** A fix before a key that can't be followed still asks. Whether two programs compute the same key can't be decided, and samples show only the records that they have.
