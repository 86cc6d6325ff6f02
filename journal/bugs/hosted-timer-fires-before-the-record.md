# A hosted timer fired before the record that raised the watermark

- **Found by** an independent check of hosted functions, a model.
- **How it showed.** With a timer a second after each record, and records five seconds apart, Flink gave record, record, timer and timer. Reprise gave record, timer, record and timer. So a timeout that the next record cancels on Flink fired here.
- **Cause.** A source stamps each ordered record with the watermark that this very record allows.
- **Fix.** From `Rule.WATERMARK_AFTER_RECORD`, an input that leads to a hosted function with timers stamps each record with the watermark before it. The rule goes by the plan, so a running job changes only at its upgrade.
- **Test.** `RecordsAsOnFlinkTest.aTimerFiresAfterTheRecordThatRaisesTheWatermarkAndBeforeTheNext` failed before.
- **Cost.** Such an input's stamps vary, so a batch carries one number for each record where it had one in all. Not measured. Other operators behind the same input get Flink's order too.
