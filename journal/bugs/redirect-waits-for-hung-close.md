# A sink that did not close held up its successor

**Found by** the third landing's tester of clients, a model, from a lead of the second landing.

**How it showed.** An output was redirected from a server that hung, and the standby got nothing.

**Cause.** Before it gave out an epoch, the leader closed the sinks that it no longer needed, on the same thread. Only calls that published could be abandoned. A plain upgrade had the same flaw.

**Fix.** Each is closed on a thread of its own. The leader waits four seconds, since the new sink may need a lock that the old one holds, and then goes on. A failure to close is a warning.

**Test.** `WaitingOutputTest.aSinkThatDoesNotCloseHoldsUpNoOther` first failed with "the condition never came to hold".

**Cost.** A `close` that never returns keeps a thread.
