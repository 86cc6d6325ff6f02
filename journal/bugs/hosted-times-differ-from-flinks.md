# Hosted results had other times than on Flink

- **Found by** the independent check `hosted` of release 0.7.0, a model.
- **How it showed.** A Kafka schema got a null time after `job.from`. A clock window's result had the watermark's time. Sessions that touch were split if the input had no lag.
- **Cause.** Only an operator could ask for a record's time, and none could set it. The watermark rises before the record that raises it.
- **Fix.** The internal `RecordTimes` lets a step read the time, and a clock timer set it. A session gives its inputs a lag of 1 ms if they have none. Firing the session 1 ms later instead would have made its result late for the next window.
- **Test.** `RecordsAsOnFlinkTest`.
- **Cost.** Jobs with these three things need nodes of this release. [The order of timers](hosted-timer-fires-before-the-record.md) was mended later.
