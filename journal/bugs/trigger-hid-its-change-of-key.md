# A trigger hid that it changes a key

**Found by** an independent tester, a model.

**How it showed.** Under `NEW = tidy(NEW)`, a deletion missed a row that another program had written, and nothing said so.

**Cause.** A trigger raised a doubt only if its text read the key's field and then set it.

**Fix.** It also does if it sets the row or the key from the whole row, returns another row, has an alias for it, passes it to a procedure, or names the column in another language than PL/pgSQL. A deletion that then finds no row is refused.

**Test.** Seven more triggers in `TriggeredKeysTest.aDeletionThatATriggerMayHaveRenamedIsRefusedBeforeAnyKeyHasChanged`. Procedures and other languages have none.

**Cost.** Under a trigger that replaces the row but keeps its key, a repeated deletion is refused too.
