# A table's readers waited in silence for a source that only waits

- **Found by** an independent check of an earlier fix, a model. No release had it.
- **How it showed.** A user's source that filled a table never said `CAUGHT_UP`. No record was read, and `status` gave no reason.
- **Cause.** `WAITING` means that it is not known whether there is more, so readers must wait. Nothing reported that wait.
- **Fix.** After 10 s of only `WAITING`, `FirstBacklog` gives `status` the cause and the option `awaited=false`. Letting readers go after some time would bring back the records that missed their table whenever a server is down.
- **Test.** `FirstBacklogTest` tests the new method, and so could not fail before. The case on real processes did, and now passes.
- **Cost.** Such a pipeline still needs the option when it is submitted anew.
