# An empty input did not wait its turn

**Found by** the independent check of the lake, a model.

| How it showed | Cause | Fix |
|---|---|---|
| A followed folder with `after=` had no file yet. Windows closed while the archive was read, and its first records were late. | A task with no partition was idle, even while it waited. | It is not idle until its turn. A trial learns that from the task's snapshots. |
| An input that continued an empty table started before the input that the table waited for had ended. | An empty input ends at once, and only direct predecessors were asked. | An input waits for all that come before it. |

**Tests.** `InputOrderTest.anEmptyFolderHoldsEventTimeUntilItsTurn` and `SourceCoordinationTest`. No test tries other code on such a wait. One `try` of an equivalent script on a real node changed no line.

**Cost.** None is known.
