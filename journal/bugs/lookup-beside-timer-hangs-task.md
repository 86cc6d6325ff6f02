# The tries that start lookups early hung right code, and filled the heap

Scripts: `load/lookup-beside-timer-hangs-task.sh`, `load/lookup-keeps-a-list-on-the-heap.sh`, `load/lookup-keeps-output-on-the-heap.sh`,
`load/lookup-fetches-cold-keys-singly.sh`.

**Found by** the independent check under load, a model that did not write the code.

**How it showed.** Code that trims a list looped for ever once its pipeline had a lookup and a timer. A busy key's whole list stayed on the heap, and so
did all that one event emitted. Cold keys were read one after another.

**Cause.** A draft copied a key's value once, but read its parts from the real state whenever it needed them, and so could see a list that never
existed. It kept every part that it had written for as long as its key had events ahead. The trying task's outbox had no limit, and it reached each key
before the real task could prefetch it.

**Fix.** A draft reads a real part only if the real task has handled nothing since the draft was made. Otherwise the try starts again from the real
state. All drafts start again once they have taken 16 MB. A try's output is thrown away as it comes, and keys are prefetched 256 at a time.

**Test.** `LookupScoutTest`, whose four tests all failed before.

**What failed on the way.** Dropping every draft whenever the real task moves would have been simpler, but a question that depends on a plain value would
then be guessed wrongly after each batch. A try still has no limit of time: it now sees only state that its key could have, so it ends if the code ends
on every input.

**Cost.** A key with a large list or map has one try repeated for each batch, and its later tries may guess from older state. It was not measured.
