# A history got a later change to a key's first value

- **Found by** an independent check of the fix for changes to stored objects, a model, with `history-gets-a-later-change-to-a-new-value.sh`. No release had it.
- **How it showed.** A function added its key's value to a list, changed it and set it. The list had 10, 10, 20 and 30, where 0.7.0 gave 0, 10, 20 and 30.
- **Cause.** `TrackedValues` asked only at the `add` whether the object was the key's value. A key's first value was not yet.
- **Fix.** It asks again before it stores a change to an element that the call has added.
- **Test.** `ChangedEntriesTest.aListKeepsThePastOfAKeysFirstValueToo`.
- **Cost.** One comparison for each added element that can change.
- **What remains.** The same happens to a new object that is added to a list, changed, and then put in a map. That can't be told from code that means both collections to have the change.
