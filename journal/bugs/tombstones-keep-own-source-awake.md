# Tombstones keep a user's source awake

- **Found by** the tester of clients and connectors, a model, in landing 5. Release 0.3.0 has it too. It is what is left of `passed-over-messages-hold-windows`.
- **How it showed.** A user's source returns `MORE` from a read that gave something, and `CAUGHT_UP` from the next. One partition got a tombstone each second, and no window closed in 35 s.
- **Cause.** `SourceRunner.read` gives a partition its quiet time back only if the read that gave the tombstones also caught up.
- **Fix.** [Quiet time adds up](../idle-targets.md#quiet-time) across tombstones. A partition is never idle amid a backlog of them, which would make its next records late.
- **Test.** `QuietTimeTest`.
