# The clock stood still within a batch

**Found by** the independent check of operators under load, a model.

**How it showed.** After many quick records, five that each took a second all got the same time, so a record overtook its key's clock timer.

**Cause.** Once the clock had been seen not to move, `LiveOutside` read it only at every 65th call.

**Fix.** Every call reads the clock. The hooks that restarted the count after a sleep or a wait are gone.

**Test.** `LiveClockTest` fails on 0.3.0.

**What failed.** Nothing.

**Cost.** One read of the system's clock for each call that the pipeline makes, and for each event of a key that has a clock timer. Not measured.
