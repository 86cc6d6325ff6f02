# Tombstones keep a user's source awake (open)

- **Found by** the tester of clients and connectors, a model, in landing 5. Release 0.3.0 has it too. It is what is left of `passed-over-messages-hold-windows`.
- **How it showed.** A user's source returns `MORE` from a read that gave something, and `CAUGHT_UP` from the next. One partition got a tombstone each second, and no window closed in 35 s.
- **Cause.** `SourceRunner.read` gives a partition its quiet time back only if the read that gave the tombstones also caught up.
- **Not mended.** No code was tried. It holds windows back and loses nothing, while a partition that went idle amid a backlog of tombstones would make its next records late.
- **Test.** [The case](../../faults/known/time-fixes/tombstones-keep-own-source-awake.sh), which is expected to fail.
