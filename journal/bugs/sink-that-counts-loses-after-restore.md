# A sink that counted its epochs lost records after a restore

- **Found by** the tester of clients and connectors, a model, in landing 5. It was a hole in the guard against restored stores; 0.3.0 has no guard.
- **How it showed.** A sink logged each epoch's count, and skipped epochs by their numbers. After a restore it lost about 100 of 330 records, and `status` showed no problem.
- **Cause.** `Part.records()` counted as reading, for the sake of a Kafka lane that finds all of an epoch already sent.
- **Fix.** Only `readInto` counts. A part without records need not be read, and that lane now reads its parts and drops them.
- **Test.** `ConnectorSinkTest.aSinkThatOnlyCountsAnEpochHasNotReadIt`, which failed first. The tester's script exits with 0.
- **What failed on the way.** A stored note of whether a sink has ever read would spare sinks that only count. It was dropped on paper, as a backup from before the first output lacks the note.
- **Cost.** A sink that asks for an epoch's number and only counts makes the same calls as one that skips. It now stops, as in [logging-dry-run-sink-stops](logging-dry-run-sink-stops.md), unless it calls `check`.
