# Some Protobuf messages stopped a pipeline despite its dead letters

Scripts: `release/small-record-fills-heap.sh` and `release/protobuf-time-is-not-a-bad-record.sh`. The independent check of the release, a model, found them.

**How it showed.** A message of 2 MB with a million empty items filled the heap on every attempt. A `Timestamp` that no `Instant` holds failed where it was written, which is no bad record.

**Cause.** The class's parser was the only check, and it accepts both.

**Fix.** `ProtobufScreen` looks through the bytes first. It counts the fields that the objects would have, and checks times. A number that an enum lacks is refused only if the record would be encoded
before the code sees it, since a filter on `UNRECOGNIZED` is sound.

**Tests.** `ProtobufValuesTest`. Before the fix: `threw java.time.DateTimeException: Instant exceeds minimum or maximum instant`, and the message of 1,500,000 items was output.

**Cost.** One more pass over each message's tags. Not measured. A time with negative nanoseconds, which Protobuf forbids, was added up and is now a bad record.
