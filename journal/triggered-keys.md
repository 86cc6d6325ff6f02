# Keys under triggers

## The problem

Release 0.7.0 predicted what triggers make of a key. It ran them on a copy of the table with made-up rows, and read their code with regular expressions. That gave [three bugs](bugs/trials-of-triggers-harm-ordinary-tables.md) to tables whose triggers leave keys alone, and still [missed some deletions](bugs/deletion-under-a-trigger-finds-no-row.md).

## The design

A trigger runs only on the real table, for a row that is to be written, and under the writer's lock.

1. An epoch is loaded as if keys stay as they are, and the upsert returns them. For most tables that is all.
2. If one changed, the load is taken back. Each key's last upsert is run to learn its row, and is taken back too. The epoch is then loaded by [the rule for spellings](spellings.md), whose notes say which row each key wrote.
3. A deletion goes to the one row that its key is known to have written. Any other is a refused row, so `refused=set-aside` is a way on.

`storedKeys` answers from the notes, so it can't know that two new keys share a row. If several tasks wrote them, the sink throws `KeysMerged`, and the leader puts the epoch in order again.

## Options

These were weighed on paper.

- **Stopping at the first changed key** is the least code, but stops pipelines that never delete, and those whose deletions the notes can place.
- **One statement for each row** needs no second load, but takes several round trips a row, and would need its own search for refused rows.
- **Refusing every deletion that finds no row under any trigger** needs no evidence, but stops a table whose trigger sets `updated_at` at each repeated tombstone.
- **Looking for an assignment to the key in the trigger's code** would stop a pipeline that already gives tidy keys, which is the way out that we advise.

## What is left

- Until a load has shown a changed key, nothing says what triggers did to rows that another program wrote. A deletion that finds no row is then refused only if it would find one in another case or without its spaces. Under another trigger it may miss such a row.
- Notes are filed by row, so a table whose triggers change keys has them all read in each epoch that deletes.
- A row's note goes with the row. So after a deletion such a table can't go back. Deletions that 0.7.0 made left no sign of that.
