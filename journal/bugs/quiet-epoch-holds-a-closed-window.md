# A quiet epoch held a closed window

**Found by** the independent check of heirs, a model.

**How it showed.** After all partitions were idle, a record closed a window. Its result came 30 s later, and not after the grace of 5 s.

**Cause.** A grace ended only when something arrived, which in a quiet epoch was the next barrier.

**Fix.** A task sleeps no longer than its grace, and then gives itself the new watermark as an empty batch, as an idle task does when it is moved on. The log has that batch, so replays need no clock.

**Test.** `QuietGraceTest`.

**Cost.** None is known.
