# Failing outputs put records in a node's log

- **Found by** the independent check in the folder `keys` after release 0.7.0, a model, with `failed-output-puts-records-in-the-log.sh` and `closing-client-puts-records-in-the-log.sh`.
- **How it showed.** An at-least-once sink that quoted a record in its failure had that logged at every restart. So had a client of `sendTo` that failed again as it was closed. No purge reaches the log.
- **Cause.** A task took any `IOException` between events for an input's or the store's, and kept its words. Five places that close a sink, a client or a lookup logged the whole failure.
- **Fix.** A sink's failure on a task's thread is a `SinkFailed`, which loses its words in the log and for the role `status`. All five places go through `Thrown.withoutRecords`.
- **Test.** Both cases of `ErasureTest.theLogHasNoRecordThatAnOutputQuotes` failed before. The closing of a lookup has no test.
- **Cost.** Why a client did not close is now known only by the exception's class and stack, unless its message is a constant.
