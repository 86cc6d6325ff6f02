# A commit marker in the middle of a transaction doubled records

- **How it showed.** A model compared `TornIT` with the test that it had replaced when [intents](../kafka-intents.md) came. The old one committed one partition in the middle of a transaction, and the new one only after
  the intent was stored. Given the old fault again, the sink published 4,343 records for 4,000, whether or not its node then died. Release 0.4.0 had survived it.
- **Cause.** A takeover assumed that nothing commits without an intent. But a partition commits whatever a producer has open when any commit marker of that producer epoch reaches it, such as the late copy of one
  that a coordinator sent twice. We staged this with a marker of our own, and have not seen a broker do it.
- **The first fix, which was too narrow.** After each confirmed commit, the lane takes the next producer epoch, so a partition refuses the last transaction's marker once it has a record of the next. That stays, since it spares a recovery.
  One run on Kafka 4.4.0 crossed to the new producer id that comes after 32,767 epochs, with every record once, but no test does. A marker of the current epoch still doubled records, and the manual assumed that away.
- **The fix.** A lane stores an intent before a transaction's first record too. It has the offset at which each partition ended. A successor counts the producer's committed records from there to its fence, by their sequence numbers,
  as it already did after a marker of 0.4.0. The intent before the commit stays, because it lets a successor skip the transaction's own records, which compaction may have thinned. The note that an epoch had been begun is no longer needed.
- **What it costs.** Each transaction takes one more request for offsets, one more offset commit and one more write to the store before its records go out.

| Option | Verdict |
|---|---|
| Count from the previous transaction's intent | Not built. A lane that had been quiet would read hours of the other lanes' records, and that intent is swept with its epoch. |
| Keep the first intent only in the lane's group | Not built. A group that has expired looks like a lane that never began, which is the bug that intents fixed. |
| An intent in the store, with its copy in the group | Built |

## What can't be known

If a node dies in the middle of a transaction, and its records are deleted before any node looks, two histories leave the same log: a hole, and then the fence's abort. In one, the records were aborted. In the other,
a stray marker committed them, consumers read them, and retention or compaction later removed both them and the marker. So the output stops and asks.

Release 0.4.0 asked too after retention. After compaction it went on if its own clock said that `delete.retention.ms` had not passed, and so repeated records when a broker's clock ran ahead.
`TornIT`'s compaction case therefore expects a question after a death in the middle, and every record once after the answer. Kafka's index of aborted transactions might tell the two histories apart
for as long as it keeps the entry. We have not tried that.

## The same kind, with an abort

Reading the code for the opposite fault found two ways to lose records, if a stray abort reached a partition just before the coordinator's commit. `kafka-transactions.sh abort` writes such a marker. `TornIT` now has both.

- **Under a fetch quota,** the lane took a transaction that had ended in its own producer epoch as committed. It now fetches its own last batch as a `read_committed` consumer does, and the answer lists the transaction if it was aborted.
  That costs one batch of the quota for each partition, and waits for any earlier open transaction there, as consumers do.
- **A takeover counted a commit after a hole,** which may have held the abort. It now asks. The lane that has just committed still accepts such a commit, as in 0.4.0: compaction may thin other writers' records
  at any moment, but removes a marker only in a third pass, `delete.retention.ms` after the second.

A count by sequence numbers had the same flaw: a hole before a committed batch may have held a stray abort. It now counts past a hole only if the producer's own missing records fill it. `ProducerTrailTest` holds it to that on 5,000 random logs.
