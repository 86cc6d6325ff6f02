# Searching 72 hours, and stopping in a debugger

## Search

`find` read one epoch at a time, eight parts at once. Over 8,640 small epochs that is two round trips each, in series. It now plans 64
epochs ahead and scans many small epochs as one batch, while a large epoch still gets the store to itself so that its matches come first.

No new index was built. One over fields or words would be written on the path whose cost matters most, and a key or a whole line already
has filters. So text and fields cost a read of the output, and `--at` is the answer on a busy pipeline. [Finding and
tracing](../docs/reference/tracing.md#how-long-a-search-takes) has the figures.

On MinIO the time is that of the requests, not the bytes. Two things were wrong at first:

- A whole line was the slowest search, at 14 to 28 s against 8 to 9 s for a fragment. It asked each task's index, which for a small
  epoch is more requests than reading its output. Epochs under 1 MiB are now read through.
- A key's search read each epoch's two snapshots from the manifest, and used neither.

Inputs found after a miss go to standard error, and the exit code stays 1: scripts take any line of `find` for an output.

## The debugger

A JVM can't start its debug agent late, so `--break` starts a second one. With `suspend=y` alone it would wait before the first event,
and a breakpoint would be hit by every event before the one that matters. Polling for an attached debugger needs an internal API, and
races with the IDE setting its breakpoints. The agent's `onthrow` option does just what is wanted: nothing listens until a marker is
thrown before the event, and the JVM then stays suspended until the debugger resumes it. `OnCallIT` attaches through JDI.
