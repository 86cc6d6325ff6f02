# `SinkKit` passed a sink whose overwrite was not atomic

**Found by** a model that gave the kit eleven more faulty sinks: parallel ones, preparing ones, and ones with a key.

**How it showed.** Ten were caught. The last emptied a share's file before it wrote it again.

**Cause.** The kit killed only calls whose epoch was given again, and let every late call run to its end.

**Fix.** It also kills two calls that begin after their epoch is published.

**Test.** `SinkKitKindsTest`, whose `OVERWRITES_IN_STEPS` fails without the fix.

**Cost.** Two more rounds. The kit still does not try `Sink.writer`, `check` or `limits`.
