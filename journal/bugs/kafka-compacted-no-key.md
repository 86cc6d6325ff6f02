# A compacted topic's refusal did not say that a record needs a key

Script: `tests/kafka-compacted-no-key.sh`. The independent check of the tests, a model, found it.

**Cause.** The sink threw the usual words for the error's code, and dropped the broker's own about the record.

**Fix.** It throws the same error with the broker's words, whatever the record was refused for.

**Test.** `KafkaIT.aCompactedTopicSaysThatARecordNeedsAKey`. It was run only after the fix; the script showed the bug.

**Cost.** None.
