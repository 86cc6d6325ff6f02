# A repair missed timers that a real run of the fix fires

- **Found by** the independent check of timers, a model, with `repair-misses-timers-behind-added-operator.sh`, `-of-added-operator.sh`, `-of-added-records.sh` and `-that-a-fix-adds.sh`.
- **How it showed.** For one ordered file, the corrected output lacked from 98 to over 6,900 of a real run's alerts, and `repair` exited with 0.
- **Cause.** A trial kept production's batches until a state had differed, so the first batch that the fix affected was played whole. And only a source's records told their consumer how far the watermark had come between them.
- **Fix.** A batch now goes through the engine's own `InputPacer` unless production's pacer had the same needs and the records are production's. That takes production's jar, which the run now loads beside the fix.
  A task whose results another `process` sees in order fires all due timers between pieces, and its records imply its watermark as a source's do. With other code, the last watermark before the end is the run's own,
  and an idle sender holds its consumers at the timers that only the fix has.
- **Rules.** Other code ran by the rules of the release that made the log, and so would have repeated the engine's own bugs. It now runs by today's, and `try` says so. A log of 0.2.0 can't be paced, so `repair` refuses it.
- **Tests.** `RealRunTest` holds trials to real runs, for these fixes and for random ones, across a restart. `-Dreal-runs=160` runs more. `EarlierReleasesTest` has the rules. No test has the idle sender.
- **What failed on the way.** The random fixes found three more faults in the first attempt. A window's first result of a step decided for all of them whether they imply a watermark.
  An added record came with production's watermark where the sender's own was ahead, or with a batch that ended before it. And a source task with no partition counted as holding time back until it had ended.
  They also showed that two real runs differ when a timer's results feed another `process` and the lag is above zero. The engine now has such a task tell each watermark, and a trial does the same.
- **Cost.** Not measured. A paced operator's batches are compared with production's until one differs. A timer that has to fire earlier among the records than in production counts as an added event, and gets other random values.
