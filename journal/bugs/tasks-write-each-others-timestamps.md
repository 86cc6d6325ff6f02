# SQL published rows with other rows' timestamps

Script: `functions/tasks-write-each-others-timestamps.sh`.

**Found by** the independent check of SQL's functions, a model.

**How it showed.** A plain copy between JSON folders with two tasks changed the times of one or two rows in a hundred, and its captures diverged.

**Cause.** `TimeText.TO_SECONDS` was a static `TimeFormat`, which remembered its last text and that text's second in two plain fields. All of a node's tasks share a script's classes.

**Fix.** `TimeFormat`, `Regex` and `TimestampReader` remember nothing, and have lost their `@Replayable`. The static arrays are gone, a long `IN` list is an immutable set, and each task has its own literals of bytes.
A script's jar has its own copy of the runtime, so `OldScripts` replaces the body of 0.5.0's `TimeFormat.format` as the class loads. That needs no `Rule`: a capture with no wrong time replays as before, and one with a wrong time never could.

**Test.** `SharedMemoryTest` walks all that the static fields of a script and its runtime reach. Before the fix it named `TO_SECONDS`, two shared `Regex`es, five arrays and a `HashSet`.
Its second case loads a jar that 0.5.0 compiled, with the memory as another task would leave it. It got `2026-01-01` for `1970-01-01`.

**Mending the damage.** A node of 0.5.0 copied 400,000 rows from a followed folder with two tasks, and 1,320 of the published rows differed from the input. The node was then replaced with a new one.

```
$ reprise audit job
diverged: orders[0] in job, epoch 1
  field:            placed: production "2026-01-01 00:05:42", replay "2020-01-01 00:07:21"
...
diverged: job, 2 listed epochs: 0 tasks identical (0 events), 4 diverged, 0 could not be verified
$ reprise repair job --from-epoch 1 --apply -o mended
This changes 1,320 published lines, in 400,000 events.
copied is a folder or has lines with no key; apply its 2,640 corrections in mended/corrections.jsonl by hand
```

The output with those corrections applied equalled the input. The repair ran the old jar, with no `--code`. An output with keys was not tried.

**What failed on the way.** The walk at first took a `double` for something that can change.

**Cost.** Each timestamp is formatted and parsed anew, and several `REGEXP_EXTRACT`s of one text each match it. That takes more CPU, and was not measured.
