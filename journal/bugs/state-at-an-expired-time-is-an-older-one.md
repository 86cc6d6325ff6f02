# `state --at` gave an older state for an expired time

- **Found by** a tester of the operator's tools, a model, with `state-at-an-expired-time-is-an-older-one.sh`.
- **How it showed.** For a time that had been purged, `state get --at` showed an earlier count and exited with 0.
- **Cause.** `StoredState.open` took the newest epoch that the manifest still had before that time.
- **Fix.** It cannot verify if the epoch after that one has been collected.
- **Test.** `ExpiredTimesTest.itHasNoState`, which failed before the fix.
- **Cost.** The last kept epoch before a purge must be asked for by its number, since nothing says when the next committed.
