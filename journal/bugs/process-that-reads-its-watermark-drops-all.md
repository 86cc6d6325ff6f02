# A process that reads its watermark drops every record after a future time

- **Found by** a tester of fixes, a model, in landing 3. It was opened by 6fbdedf0, which spared plain `process` operators the stop at a future watermark.
- **How it showed.** A `process` that compares `state.time()` with `state.watermark()`, as the manual advises, dropped every record of the present with a healthy status.
- **Cause.** `Dataflow.goesByWatermark` knew only of timers, expiry and `inTimeOrder`.
- **Fix.** A `process` also goes by the watermark if any class in the jar names that method, which the pacer already asks.
- **Test.** `FutureRecordTest.codeThatReadsTheWatermarkGoesByIt` first waited in vain for the stop. No tester has tried the fix.
- **Cost.** A pipeline with a timetable that runs ahead needs `allowFutureTimes()` if anything in its jar is called `watermark`.
