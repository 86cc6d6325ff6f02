# Broadcast state that replays one key at a time

## The problem

A key's output depends on a table that belongs to no key. A slice must hold the table as it was, and its changes in the order that the
task merged them. After a rescale there must be one answer to which table a new task starts from.

## Options

These were weighed on paper; only the last was built.

**Each task updates its own copy with the pipeline's code, and snapshots it**, as in Flink. Two tasks merge two upstream channels in
different orders, so their copies can differ for good, and a rescale picks one. The snapshot grows with the parallelism, and a copy
has no key group to live in: after a rescale it lies in some other task's range as garbage.

**Record each read of the table**, like a lookup. Slices would need nothing. But a loop over all rules would log all rules for each
record, and a fix that reads another rule could not be replayed.

**Put the table in each log's header.** Every log stands alone, at the table's size for each task and epoch.

**Make the table an operator.** It keeps each entry as an ordinary key's state, and sends the bytes that it stores to every reading
task. One task sends each key's changes, in order, and readers run no code of the pipeline on them. So at an aligned barrier every copy
equals the owner's state, and readers need no snapshot of their own: they start from the owner's. The table is stored once, upgrades like
any state, and `fetch --operator rules --key R` shows why a rule is what it is. The price is one more hop, and no order between keys.

## In logs and bundles

A change is an event of the reader, with a key that stands for the whole table. The log's filters then find it like any key, and a
slice is the key's events and the table's. The reader tells changes from records by channel, once a batch, so a pipeline without tables
pays nothing a record, and no real key can be taken for one. A bundle that lacks the table is "cannot verify", never an empty table.

Three places start in the middle of an epoch, and each needed the table of that moment: a busy key's anchor (the changes before it are
read too), a kept test (which folds them into the starting table), and a crash (whose evidence holds a copy).

## What went wrong

The first version passed every test on one node. On two, a restarted task lacked the keys that the other node owned: the leader sends each node
only the runs that its own tasks need, and did not know that a reader needs all of the table's. The screening example's check found it.

## Time

An untimed input's watermark stays at its lowest until it ends, so a followed file of rules would have stopped every timer of its
readers. Such a table is therefore left out of the watermark. That leaves the race at the start, when records meet an empty table. Holding
the other channels until the table has loaded fails as soon as loading takes longer than an epoch, because the barrier needs them. So records
wait in their keys' state instead, with `inTimeOrder`, which turned out to be useful without tables.
