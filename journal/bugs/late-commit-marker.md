# A late copy of a commit marker doubled records

- **How it showed.** A model compared `TornIT` with the test that it had replaced when [intents](../kafka-intents.md) came. The old one committed one partition in the middle of a transaction, and the new one only after
  the intent was stored. Given the old fault again, the sink published 4,343 records for 4,000, whether or not its node then died.
- **Cause.** A takeover assumes that nothing commits without an intent. But a coordinator sends a marker again if it gets no answer, and the first copy may still arrive. A lane used one producer epoch for all its
  transactions, so that copy committed whatever the next one had written so far. We staged this with a marker of our own, and have not seen a broker do it.
- **Fix.** After each confirmed commit, the lane asks for the next producer epoch, and names its present one, so that a fenced lane gets none. A partition refuses an older epoch's marker once it has a record of the newer.
  It costs one request to the coordinator for each transaction, after the records are visible. It has run only on Kafka 4.4.0. One run there crossed to the new producer id that comes after 32,767 epochs, with every record once, but no test does.
- **Not built.** A takeover could count the producer's records in the log, from the last intent to the fence. A lane that had been quiet would then read hours of the other lanes' records.
- **What remains.** The old test forged a commit marker for a producer epoch that had never asked for one, and 0.4.0 survived that. This release still doubles those records. We know of no way for Kafka to write such a marker.
