# Leads about the engine and the leader

These came from the independent checks of 0.5.0, all by models.

| Lead | Outcome |
|---|---|
| An overloaded pipeline publishes nothing for 90 s after a failure. | No longer so. With records of 6 ms, two tasks and three nodes, output paused for 6.3 s after the leader was killed, in one run. In `slow-records-keep-scaling-from-growing`, automatic scaling grew after 14 s. |
| Summaries pile up. | [Mended.](bugs/summaries-pile-up.md) |
| A slow store passes for slow records. | [Mended.](bugs/slow-store-passes-for-slow-records.md) |
| A source's slow lookups take twice as long as on 0.5.0. | They took 16 to 34% longer, and [part of that is mended](bugs/first-epoch-of-a-backlog-runs-long.md). |
| A fast clock deletes other nodes' drafts. | Mended. Drafts are kept for 30 minutes, which is twice what a clock may be ahead. `DirectoryStoreTest.oldDraftsAreSweptAndNeverListed` failed first. |
| A purge makes `lost=` lapse after a step back. | By reading, it went with the fix of `Epoch.expired`. |
| A class that fails to load from a deleted jar stays failed. | By reading, `findClass` now uses the open jar. |
| Confined code can read files by `Scanner` or `ZipFile`. | By reading, `Confined` now names both. |
| A node keeps something for each pipeline that it has led. | True, and meant. A stopped leader drops its history and keeps its fence, and the footprints are how a rollback is noticed. |
| A rehearsal's buffers wait for a collection of the heap. | Not tried. They are at most 128 MiB each. |
| `submit` warns of the caches in classes that `protoc` generated. | Not tried. |
| Recording is slow to start again after a slow store. | In part. The wait of up to 32 s after an abort now ends once checkpoints are quick. A node whose room ran out must still free half of it. |
| Logs that wait on a node are lost with it, or 20 s after `SIGTERM`. | Not changed. They exist nowhere else, and supervisors commonly kill a process after 30 s. |

## Seeded tests

- `BarrierDelayTest` runs random chains with records of 1 µs to 100 ms, and rescales them. With reads no longer sized by time, as in 0.5.0, it had not ended after about three minutes, where it takes 4 s.
- `HostilePlacesTest` puts a function that ruins its record in 16 places. With `Rule.CONVERSIONS` off, as in 0.5.0, it fails for `Format.converted`. It found nothing new. It leaves out broadcast tables, lookups' clients and custom formats.
