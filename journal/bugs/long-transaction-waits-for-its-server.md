# A long transaction made the whole pipeline wait for its server

**Found by** a model that read [the fix for half a transaction](half-a-transaction-is-published.md).

**How it showed.** A transaction of over 8 MB was begun before it had all arrived. No epoch could end until it had, so a slow or absent server held up every input's output without bound.

**Cause.** The queue had nowhere else to keep it.

**Fix.** The rest of such a transaction goes to a temporary file that has no name (`SpooledLines`), and the task begins it once it is whole. If the disk refuses, it is begun as before.

**Still open.** The epoch lasts as long as the pipeline takes to handle the transaction. All outputs commit by one entry, so ending it sooner would publish half of the transaction.

**Test.** `ChangeQueueTest.aTransactionThatIsLargerThanTheQueueIsBegunOnlyOnceItIsWhole`. It replaces a case that required the old behaviour. `itIsBegunIfTheDiskHasNoRoom` shows what is left.

**Cost.** Such a transaction is written and read once more, and is no longer handled while it arrives. That was not timed.

**A fault of the fix,** which a tester, a model, found before its release. A spool took no room in the queue, and keeps a buffer as large as its longest line. So a backlog of transactions that each had a small row and then one of 9 MB filled the heap. A spool now takes all the room that its transaction has left, and the next transaction waits for that (`aSpooledTransactionFillsTheQueueUntilItIsTaken`). Less is then read ahead, which was not timed.
