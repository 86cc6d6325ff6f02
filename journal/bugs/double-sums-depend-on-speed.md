# Results depended on how a key's state was stored

| Script | Found by | How it showed | Cause | Fix |
|---|---|---|---|---|
| `operators/double-sums-depend-on-speed` | The independent check of operators, a model | Half of a sliding window's sums of doubles differed in their last digits between a fast and a slow read. | Up to 24 open panes were merged from the newest, and more by aligned blocks. | Inline panes are merged by the same blocks, unless all aggregates are of longs. |
| `open-panes-outgrow-a-value` | A tester of the core, a model, before this round's first landing | A window with totals of 1 MB failed for ever at a key's 17th pane. | Panes moved to a tree by their number alone. | They also move once they take 1 MiB. |
| `large-record-cannot-wait` | The same | A record of 5 MB failed in a join or in `inTimeOrder`. | Waiting records had the limit of a list's element. | The engine's own trees take entries of 16 MiB, and a part may hold two. |
| `emptied-list-skips-elements` | The same | A loop over a list missed the element that it added after emptying the list. | An empty tree counted its appends from 0 again, behind the open cursor. | The count is kept until the event ends. |

The first two are the rule `PANES`, and the last is `EMPTIED_LISTS`.

**Test.** `StoredShapesTest` has one for each, and each fails on 0.3.0.

**What failed.** Nothing.

**Cost.** A sliding window with an aggregate that is not of longs decodes its panes into a small map as it fires. Not measured.
