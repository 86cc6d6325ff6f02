# Keys that a table respells

Release 0.8.0 [withdrew the trials of triggers](triggered-keys.md) that this describes.

## The problem

Five mechanisms each decided which keys a table takes for one: two methods of `Sink`, a list of types in the rewind, a folding of case and accents in the repair, and a query in the sieve. None knew of triggers. The loader also told tasks and epochs apart by rows' ids, so where a barrier fell changed the answer. A model test failed for all ten kinds of table that it tried.

## The design

`Sink.storedKeys` is the only question, and the sink applies one rule in the order given: a deletion never removes what another spelling wrote over it (`SpeltRow`). A note in `reprise_marks` holds the spellings that the table does not show. A rewind groups its values by the table's answer. It removes a respelt row by a write and a deletion in one spelling, and replays that row's history.

## Options

These were weighed on paper, unless they have numbers.

- **A note of the last writer alone** would have made every other spelling's deletion idle, even that of `ANN` by `ann`, on which pipelines may rely. The note lists the overwritten spellings instead.
- **Bringing back the overwritten row** when its successor is deleted would match a query's result, but a pipeline that means one user by `Ann` and `ann` could then never delete her.
- **A trial insert into the table itself** fails on constraints that say nothing of the key, as for a child whose parent comes in the same epoch, or for any deletion under `NOT NULL`. The trial uses a copy with only the triggers. The real insert checks that each key came out as foreseen.
- **A table of its own for the notes** would need rights that running pipelines' users may lack.
- **Asking the server about every key** would slow the commonest tables, whose keys are `varchar(n)`, `uuid` or times. `KeyForms` knows what those do, and the loader asks only once a key is not kept as given.

- **A trial for every row under any trigger** was built first, and made a table whose trigger leaves keys alone five times slower. Now the load itself shows whether a key changed, and is done again with trials only if one did.

## Cost

These are the seconds from `submit` until a table had 300,000 new keys, on three shared cores, from one run each.

| Key | 0.6.0 | Now |
|---|---|---|
| `text` | 2.3 | 2.3 to 3.0 |
| `varchar(20)` | 2.0 | 2.0 |
| `citext` | 5.2 | 7.2 |
| `text`, under a trigger that keeps it | 2.7 | 4.0; 12.6 with a trial for every row |

## What is left

- A copy of a table, as in a backup, has no notes. A rewind that starts from it takes each row as written in the table's spelling.
- Under a trigger that changes even a stored key, a rewind is refused if it needs a row that only the table or its copy has.
