# Checking 0.2.0's promises

The figures are in docs/guarantees.md. This is what the check found on the way.

## One duplicate in Kafka

`faults/kafka/run faults --brokers 3 --seed 8` gave one line twice, in one of two runs. [kafka-torn-transactions.md](kafka-torn-transactions.md) has the cause and the fix.

## A controller that comes back too soon

A controller that loses most nodes holds off appointing, but stops holding off once some have joined again; and half is not most. If its cut heals
at about 4.5 s, a healthy pipeline gets a new leader. That was 2 of 327, and cost a restart and no gap. [The fix](failover.md#electing-through-the-store) came later.

## The harness on starved cores

With a load of 150 on 12 to 20 cores it reported three things.

- A torn commit. Two epochs in a row were gaps, so the first's runs were rightly collected before the watch, 3 s behind, read them. It now
  polls sooner, and calls that case `CHECKED`, which still fails.
- A bystander restarted. The balancer had moved it. We first excused any logged order to move, but an order can come to nothing and would then
  hide a real restart. Only a move that the manifest shows is excused.
- Gaps during a drain and a purge, which were a source's logs being shed. That check is unchanged.

## One-off runs

A script, not kept, ran three nodes with TLS, on a directory or on three MinIO servers as one store. Its pipeline read a followed CSV folder with new,
idle and deleted files and bad rows, and had a lookup, a broadcast table, a hash chain and windows. A reader moved every output file away. It killed,
paused or terminated nodes, killed a store's server or killed the command, around `fork`, `upgrade --from-epoch`, `rescale`, `drain`, `stop`,
`dead-letter`, `purge`, racing upgrades and a blocked output folder. Eleven runs of 280,000 to 620,000 records, two of them on `215fcb2`, found no line lost,
doubled or wrong, and every audit was identical. A fault was timed by the clock or by a node's log, so many landed just before or after their command.
