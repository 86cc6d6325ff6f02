# One record ended every node in turn

This also covers `exit-kills-every-node`, `exit-in-tried-code-passes`, `own-thread-ends-every-node`, `jdk-call-ends-nodes`, `crash-is-never-reported`,
`long-message-hides-the-crash`, `snapshot-error-hides-the-crash` and `hung-read-freezes-every-node`.

**Found by** the independent checks in `protocol/`, `stress/`, `oncall/` and `core/`, all models. The project's own documents admitted `exit` and the call into the JDK (`known/`).

A pipeline that ends its node restarts on the next, and meets the same record there.

| How it showed | Cause | Fix |
|---|---|---|
| An exception whose `toString` gave null ended the leader's node. One that threw while it was logged was never reported, and one of 22 MB was lost. | The node called the pipeline's own methods unguarded, and only the receiver clipped the text. | `Thrown` guards and clips on the worker, and the report is sent whatever saving the evidence does. A leader that throws is replaced alone, and a message that is too long is dropped. |
| A crash was blamed on "the task was closed". | The snapshot that the crash broke was reported first. | A task reports only its first failure. |
| `System.exit` ended each node, and made `try` exit with 0. | It was not redirected. | `exit` and `halt` throw an error, which is the record's crash. |
| An oversized array on a pipeline's own thread halted the node. | Any platform thread's `OutOfMemoryError` did. | Only those of Reprise's own threads count. |
| One call into the JDK filled the heap, and the node halted. | Such a call has no poll, so the node's threads ran out beside it. | The process waits for room, closes the node and starts another (`Revival`). The heap guard's bar on the pipeline survives that. |
| Cancelling a pipeline whose read hung froze its nodes. | The control thread interrupted the task, which closes its channel and waits for the read. | Tasks are interrupted from other threads. |

**Tests.** `IsolationIT.noRecordEndsANodeAndEachCrashIsReported` and `aNodeWhoseOwnThreadRunsOutOfHeapIsReplacedWithinItsProcess`, written with the fix. Two more came in the second landing, and each was run with its fix taken out.
`UnrulyCodeTest.closingAnAttemptDoesNotWaitForAReadThatHangs` failed with `Expecting <CompletableFuture[Incomplete]> to be completed within 20S`, and `aSnapshotThatFailsAfterACrashDoesNotHideIt` with a report of `the snapshot broke`.
The second at first passed without its fix, because it held up the wrong upload.

**What failed on the way.** The plan was to have a halting node note its suspect in the store. That still loses a node each time that the note expires, or holds an innocent pipeline for good, so it was not built.
Our first test really filled the heap. Both nodes then stood in the collector for over 10 s, and the client took the cluster for down, so the test now stages the error.

**What remains.** `exit` by reflection [was mended later](exit-by-reflection-ends-the-node.md). While the heap fills, the node can stand still for many seconds. The neighbours on a node that is replaced restart from their last commits.

**Cost.** A crash's message is compared only in its first 100,000 characters.
