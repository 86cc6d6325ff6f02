# Avro output garbled NOT NULL columns

**Found by** the tester of SQL and connectors, a model.

**How it showed.** The row (7, 50) was written as (1, 7), and every `INT` key as 1.

**Cause.** Each field of a wire record is nullable. `GeneratedAvro` knew a nullable value only under a union, and elsewhere copied its branch's index as the value.

**Fix.** It drops the index. A NULL in a nested part that is `NOT NULL` fails its row in the task, before the commit.

**Test.** `MessagesTest.avroHasNoUnionForWhatIsNotNull`, and the Avro case of `SqlIT`.

**What failed on the way.** Nothing.

**Cost.** Running scripts get the fix with their nodes. A key is encoded in the task, so old captures with garbled keys diverge, as those with wrong timestamps do.
