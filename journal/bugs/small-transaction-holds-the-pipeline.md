# A small transaction held the pipeline in an outage

**Found by** the independent check of Kafka, PostgreSQL and the lake (`outside`), by a model.

**How it showed.** The server went away during a backlog, and every input's output waited for it.

**Cause.** A full queue began whatever transaction was unfinished, however small.

**Fix.** One is begun early only if it alone fills the queue.

**Test.** `ChangeQueueTest`.

**Cost.** None.
