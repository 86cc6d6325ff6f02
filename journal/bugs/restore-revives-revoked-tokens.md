# A restore revived revoked tokens

**Found by** the independent check in `admitted/`, a model, from the manual.

**How it showed.** The manual said so.

**Cause.** Revocations are kept only in the store.

**Fix.** The keyring notes where its tokens are known to be valid. A node that starts elsewhere, or that finds lost commits, suspends them all before it listens. `token reinstate` undoes that. At first `restore --moved` did too, until a tester, a model, showed that one pipeline can have lost nothing in a store that has.

**Test.** `RestoredTokensTest`. It was written with the fix.

**What failed on the way.** Changing the secret too would keep a copy's node from recognising its original's controller, so a rotated secret still comes back. A rollback in place that loses no commit goes unnoticed. One that only an output's mark shows suspends the tokens at `reprise restore`.

**Cost.** Tokens, also those for metrics, need a command after each restore.
