# A gauge that threw stopped a hosted job

- **Found by** the independent check `hosted` of release 0.7.0, a model.
- **How it showed.** A mean that divided by a count of zero crashed the job on the same record at every try.
- **Cause.** Gauges are read after each call, inside the event.
- **Fix.** A reading that throws is passed over.
- **Test.** `RecordsAsOnFlinkTest.aGaugeThatThrowsStopsNothing`.
- **Cost.** None.
