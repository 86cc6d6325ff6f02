# A table's readers missed the rows of due timers, and those behind an open transaction

- **Found by** the model that [made readers wait for a followed table](first-records-miss-a-followed-table.md), by reading its own change.
- **How it showed.** A table was fed by an operator with slow timers, which its input had all made due. The first records saw only some of its rows. Committed records of a topic were missed too, if they lay behind another producer's open transaction.
- **Cause.** Readers start at the commit in which the table's input has caught up. That barrier may overtake timers. And a Kafka partition counted as read at its last stable offset.
- **Fix.** Until a commit has every table's input loaded, a task on the way to a table fires its due timers before it takes a barrier. A partition's backlog reaches to the end that it had when it was first asked, so a producer that always has a transaction open delays nothing for ever. A timer that is not due has made no row, so there is nothing to wait for.
- **Tests.** `TableWaitTest.recordsFindTheRowsOfTimersThatWereDueAtTheStart` and `PartitionReaderTest.whatLayBehindAnOpenTransactionAtTheStartIsStillToBeRead` both failed before. The second has no real broker.
- **Cost.** The first epochs last until those timers have fired. A transaction that hangs keeps the readers waiting, and `status` names it.
