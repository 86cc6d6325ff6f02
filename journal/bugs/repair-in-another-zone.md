# A repair used the laptop's zone

- **Found by** the independent check of the on-call tools, a model, with `repair-in-another-zone.sh`.
- **How it showed.** The code had `String.format("%tF", millis)`. In Tokyo's zone, `repair` wrote 28 corrections where 12 were right.
- **Cause.** Only listed calls are redirected, and the JDK reads the default zone in many more. A trial also called `define` first outside any log, so a constant got the laptop's zone even through a listed call.
- **Fix.** `RecordedDefaults` makes the log's zone and locale the JVM's own while recorded code runs, in every command and in kept tests. Threads with different ones take turns. A node never does that, since its pipelines share the JVM.
- **Test.** `OutsideTest.theJdkAndConstantsHaveProductionsZoneWhateverThisMachines`.
- **Cost.** A lock for each batch, which was not measured. Tests that run beside a kept test in one JVM may see production's zone for a moment.
