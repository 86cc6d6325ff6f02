# `try` judged a new key on the old key's state

- **Found by** an independent check, a model, of other people's habits (`wild`), in release 0.7.0.
- **How it showed.** With a key in capitals, `try --epochs 1` showed 23 where the fix gives 123, and said nothing of keys.
- **Cause.** To save seconds, Java's keys were compared only when corrections were asked for.
- **Fix.** They are always compared. Nor are corrections written any longer for code with an input that no capture has.
- **Test.** `UnsoundTrialsIT.keysBehindANewStepNeedTheirUsersWord`.
- **Cost.** Some seconds for each operator that starts with state. Code that can't be tried on samples needs `--keep-state`.
