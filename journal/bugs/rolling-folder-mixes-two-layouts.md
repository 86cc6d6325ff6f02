# A rolling folder lacked the guards of other folders

The independent checks of the lake and of the design found these, both models. The guards asked `Connectors.isFolder`, which says only that a URL needs no connector. They now ask `OutputUrl.makesFiles`, and the leader holds a rolling folder by the same claim as any other.

| Script | How it showed | Fix |
|---|---|---|
| `rolling-folder-mixes-two-layouts` | Rows of CSV stood under another flow's header. | Parts of different encodings are given apart. |
| `bare-mount-point-gets-rolled-files`, `namesake-doubles-a-rolling-folder` | Files went to a bare mount point, and a namesake doubled the folder. | The command and the leader claim it. A node writes drafts only where it finds that claim. |
| `fork-repeats-into-a-folder-that-rolls`, in two forms | A fork repeated rows without `--republish`. | `Location` gives a folder one identity. |
| `rolling-text-record-becomes-two` | A line feed split a record. | The log's environment names it as a folder. Old captures keep the list that they recorded. |
| `repair-doubles-a-rolling-folder` | Corrections were added beside the wrong rows. | They are left to the reader. |
| `redirect-to-rolling-drops-tombstones`, `redirect-to-a-rolling-folder-drops-tombstones` | Keys and tombstones were lost. | Companions are committed with the roll. JSON lost them even with no redirect, and now has a message's line. |

**Test.** `RollingGuardsTest`. The tests were written after the fix, and were not run without it. The scripts pass with it.

**Cost.** Keyed JSON has another form in these files. Each node lists the folder's marks once more for each roll, which was not measured.
