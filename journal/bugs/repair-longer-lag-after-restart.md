# After a restart, a repair went on from production's watermark

- **Found by** the independent check of the on-call tools, a model, with `repair-longer-lag-after-restart.sh`.
- **How it showed.** The fix was a longer lag, and the range had a restart. About 90 records stayed late, and as many windows short, where a real run of the fix had none.
- **Cause.** Each attempt has a new `SourceRun`, which started from the watermark in production's log. A watermark never falls.
- **Fix.** Where the run's positions have other watermarks than production's, a restarted source works its own out from them, as a real one does.
- **Test.** `RealRunTest`, in which production always restarts and one fix is a longer lag.
- **Cost.** None known.
