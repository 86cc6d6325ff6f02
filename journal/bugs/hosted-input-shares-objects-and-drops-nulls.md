# The steps of a hosted input shared objects and dropped nulls

- **Found by** the independent check `hosted` of release 0.7.0, a model.
- **How it showed.** A map changed an object that the map before it still held, so prices were 200, 400, 400. A map's null vanished.
- **Cause.** `FlinkInput` had steps of its own, with none of `FlinkStream`'s rules.
- **Fix.** Both use `HostedCall.map` and `keeps`, and an input's map or flat map gets a copy.
- **Test.** `RecordsAsOnFlinkTest`.
- **Cost.** One copy for each such step whose record can change. A job whose input dropped nulls needs a filter.
