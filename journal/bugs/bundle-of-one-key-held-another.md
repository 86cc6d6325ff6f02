# The bundle of one key held another user's key

- **Found by** an independent check, a model, of chains and their verdicts (`verdicts`), in release 0.7.0.
- **How it showed.** The bundle of one user's window had another user's e-mail address in its raw bytes, where `show` did not print it.
- **Cause.** A slice of timers is logged by the key at which it ended, and `Step.only` kept that.
- **Fix.** A slice that is cut ends at its last kept timer.
- **Test.** `ChainLimitsTest.aBundleOfOneWindowNamesNoOtherKeyWhoseTimerFiredWithIt` searches every frame.
- **Cost.** None.
