# A rare call of `state.watermark()` depended on the speed of reading

**Found by** the project's own manual, which admitted it.

**How it showed.** Code that first asked for the watermark after 10,000 records of one ordered file got an older one than a slow reader would.

**Cause.** The pacer cut batches at every new time for the first 10,000 pieces, and went on doing so only if the code had asked by then.

**Fix.** There is no trial. Batches are cut at every new time if any class in the pipeline's jar names a method `watermark`, or if the code has no jar of its own. A `process` that has no way to tell the time is not paced at all.

**Test.** `WatermarkUseTest`, and `ReadingSpeedTest` for the cutting.

**What failed.** Nothing.

**Cost.** A jar that names the method anywhere, even in a library or only in a timer, has each `process` on one ordered partition handle and record a piece for each new time. The jar is read once more at a start. Neither was measured.
