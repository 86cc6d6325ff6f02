# A late node repeats an epoch whose note has been swept (open)

- **Found by** a tester of fixes, a model, in landing 5.
- **How it shows.** A node is paused, the leader publishes its share, and a broker restarts eight days ahead. The node wakes, and the topic gets 356 records for 300.
- **Cause.** `BegunNote` is collected with the staged parts, but a late call has its parts on its own disk. So it takes the swept note for "never begun".
- **Not mended.** No code was tried, as there was no time left for a fix and its tester. It could go on only if its first staged part is still in the store.
- **Test.** The case, which is expected to fail.

**After 0.4.0,** [stored intents](../kafka-intents.md) mended what was left, and tests replaced the cases.
