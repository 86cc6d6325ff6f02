# The console misled in several small ways

**Found by** a tester of release 0.7.0 in a browser, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A page stayed green while the store hung. | A browser shows the old page until the next has come. | After 12 s a page greys itself and gives its time. That takes no script. | `ConsoleFaultsIT` |
| A node "has gone silent" long after it was back, and hid a stuck task. | The last failure stood first until a commit. | Once the tasks run, what holds them comes first, and the failure follows as the past. | `KeepingUpTest` |
| A restart after `stop` blamed a change of leader. | A leader that began with a stopped pipeline had not seen the stop. | It takes that from the manifest. | Both |
| A backlog of files that drained was "not catching up". | Each file that has been read holds the watermark until it is idle, and the trend goes by that. | A watermark that stands gives only a bound, and no trend. | `KeepingUpTest` |
| An input's own `rate=` was not named. | Only busy tasks were. | It is, also in `status`. | `ConsoleFaultsIT` |
| A time two minutes ahead was yesterday's. | A time of day was the last one. | It may be ten minutes ahead. | `ConsoleFaultsIT`, `TimeParserTest` |
| U+202E reversed the rest of a line. | Only terminals had it escaped. | Pages do too, but not in a form's values. | `ConsoleFaultsIT` |

**Still open.** The charts start again after a change of leader, since only its memory has their points. Keeping them would take a write every few seconds for each pipeline, idle ones too, and the manifest's epochs have neither the input's rate nor the backlog. `KeepingUpTest.theChartsOutlastALeader` is expected to fail.

**Not shown again.** A crash loop's "behind since" was said to start again when all nodes do. It stayed as it was through `cluster down` and `up`.
