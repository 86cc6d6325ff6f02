# The replay of a tiny chain filled the heap

- **Found by** an independent check, a model, of chains and their verdicts (`verdicts`), in release 0.7.0.
- **How it showed.** A chain of 48 events took a wide one of 2,500,000 lines from the store by itself, and ran out of 2 GB.
- **Cause.** The only bound was on bytes of logs, and splicing holds several objects for each event of an epoch.
- **Fix.** The store is read unasked only for up to 1,000,000 events, which the manifest counts beforehand. `Rerun` refuses an epoch that would not fit its heap, for any chain.
- **Test.** `ChainLimitsTest.anEpochThatIsTooLargeToSpliceIsRefusedBeforeItFillsTheHeap`.
- **Cost.** Larger ranges need `try`.
