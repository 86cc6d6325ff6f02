# Deterministic hosted code did not replay

- **Found by** the independent check `hosted` of release 0.7.0, a model.
- **How it showed.** Audits diverged on a record with an `EnumMap` in a `Map` field, or with an exception, and on a stored `SimpleDateFormat`.
- **Cause.** The copy made a `HashMap`, in the order of the enums' addresses. A stack trace has Reprise's own frames, and a date format the time at which it was made.
- **Fix.** A map is hashed again only if its keys' hashes are the same in every JVM. `SerialForm` leaves out the frames from Reprise's first one on, and a format's century, and refuses a format that needs that.
- **Test.** `RecordsAsOnFlinkTest`.
- **Cost.** A stored exception shows only the job's own frames.
