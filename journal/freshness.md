# Fresh output, and what an epoch costs

All figures here come from a machine that had two or three times more work than cores, and each is one run. Counts of requests hold anyway, and times are rough.

## The problem

A quiet pipeline published every 30 s. On a store as slow as S3 the best p99 was 1.55 s, and shorter epochs made it 4.1 s, because eight of them queued for a publisher that made eleven requests in a row.
One output that failed stopped all. Every change to the manifest copied and scanned a row for each retained epoch, and every commit listed every run.

## What was built

| Change | What it gained |
|---|---|
| A barrier waits while two epochs wait for a working output | With the next two rows, p99 at `--epoch 100ms` fell from 4.1 to 0.87 s, and epochs rose from 2.2 to 3.1 a second. That is `freshness.py` at full size, and the old figure is from a quiet machine. An earlier patch that allowed one waiting epoch gave 1.6 s alone. |
| A folder on S3 uses its last listing again, makes the witness beside the errands, and tidies side by side | Two requests fewer before a file shows, and one fewer after. A leader may stall after any listing, so an old one needs no new argument. |
| A verdict waits up to 1 s for a commit, and a long epoch's commit up to 0.1 s for its logs | One change an epoch in place of two. A leader that is killed in that second may cost one more gap. |
| The check for a restored store reads a byte and does not list | A twelfth of that request's price |
| `--freshness` | With one node, two tasks an operator and 20,000 events a second, p99 was 8.5 s by default and 0.82 s for `1s` on S3, and 0.24 s for `300ms` on the fast store. It was not run at full size, where 250 ms epochs gave 1.06 s. |
| Each node reports an epoch's first input | An epoch with none lasts up to ten minutes. Gauges would have told half a second too late. |
| Rows in packed pages with digests | A summary of 518,400 epochs has 20 MB, and a cold JVM read it from a directory in 0.85 to 1.03 s. Release 0.4.0 has 2.8 MB for 8,640, and took 0.57 to 1.48 s. A change took 0.4 to 0.9 ms, against 0.2 to 0.5. |
| A commit leaves out the runs that it keeps | In `ManifestTest`, 62 of 64 commits of over 500 runs have under 2 kB. |

## The bill

`many.py pipelines=40 nodes=2 heap=700m seconds=90` gave these dollars a month, leaving out the controller's 26.

| | Manifest | State | Logs | Staged output | Folder | All |
|---|---|---|---|---|---|---|
| 0.4.0, 30 s | 105 | 36 | 17 | 9 | 88 | 258 |
| Now, 30 s | 53 | 37 | 17 | 9 | 70 | 187 |
| Now, the default of 10 s | 164 | 135 | 52 | 12 | 106 | 472 |

The aim was a third at 30 s, and no more than before at 10 s. Both were missed. The smallest epoch with output still makes 13 writes or listings. They are a run, a part and a log; a change and its boundary;
three for the file and two for the witness; and the mark, a listing and the spent mark.

## Wrong guesses

- The paged table was at first no faster than the list. The fold wrapped it in an unmodifiable view, so each change paged it all again. Every test passed, and only building half a million epochs showed it.
- A restore took every epoch beyond the slowest output for unpublished in all. So it objected to a place that a faster output had left. A model that had not written the code found that.
- Other timing showed three old bugs in the simulation. A leader could rest before its last sweep. An eviction could be stuck for good in a change that was too large for a full store. And a hold that ran out as it was written was answered too soon.
- One witness for many epochs would save two writes. But an old upload has long been synced, so it would survive the server's crash that it is there to show.

## Designs left to try

[Packs](packs.md) has what came of 1, 2, 4 and 7.

1. **No listing after a change.** Never trim a leader's first change. A replaced leader's next number is then always taken, so only a leader's own first change needs the boundary. That leaves a small object for each leader, which must hold no crash text, and an ended pipeline would have more than two objects.
2. **One object for a node.** Gather what is under about 256 kB at a barrier, and name each piece by its offset and length. Runs are cached by name before they are uploaded, so a piece needs a name apart from its place. The hard part is deletion. One task's idle run would keep another's deleted keys, logs and output beyond any purge. So a task must rewrite a packed run within some epochs, and a purge must wait for that. Logs may join only if they are ready. Packing only parts and logs avoids this, since they are nearly always deleted together.
3. **A folder whose reader moves nothing** needs no tickets, witness or spent mark. It needs one copy-if-absent for each file, and a stamp. That is two writes in place of eight, but the user must promise it. With 1 and 2, an epoch then makes four.
4. **One file for a node and epoch.** A task's file takes five requests, which is most of what width costs.
5. **Captures that span epochs.** Each retained epoch keeps its layer, so retained bytes still grow with their count. Keeping every 32nd snapshot and replaying from there would end that.
6. **Pages as objects.** A summary is still written whole every 128 changes, and a trim lists every retained change.
7. **Time an epoch until its files show.** The leader counts the tidying too, and takes the slowest of 32. So `--freshness 1s` on S3 ran 3.4 epochs a second, where about 2.3 would have done.
