# A kept test could not be cut, or filled the heap

- **Found by** the independent checks of the on-call tools and of everyday pipelines, both models, with `keep-refuses-a-dropped-record.sh` and `keep-fills-heap-on-a-long-list.sh`.
- **How it showed.** A filter dropped the second of three untimed payments, and `keep` said that no test could be cut. With a list of 12,000 entries it ran out of 2 GB.
- **Cause.** Without the line that sent the fetched record, only event time could place the added one. And each event kept its own copy of the whole list.
- **Fix.** If the changed events make no test, the search is also given the senders of their records. A state shares the parts that did not change with the one before it, and `keep` refuses once the rest would take an eighth of the heap.
- **Tests.** `DroppedRecordTest`. `KeepHeapTest`, added later, reaches that refusal with a heap of 64 MB. With the refusal taken out it ended in `OutOfMemoryError`.
- **Cost.** Not measured.
