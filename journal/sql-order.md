# The order of a key's rows in SQL

## The problem

The manual promises that a key's rows stay in order wherever a result depends on that. It held only around windows and lookups. `OrderAfterShufflesTest` has 15 queries that divide an account's events by another key, and all 15 gave wrong last rows with four tasks.

## Options

| Option | Outcome |
|---|---|
| Narrow the promise, and warn | Rejected: the answer would stay wrong. |
| Run the dividing operator on one task | Not built. It is the least code, but the engine gives all operators one parallelism, and one task would hold all of a join's state. |
| A column of numbers in the rows, as a lookup has | Not built. Joins and tops store their rows and compare them, so a retraction would never find its row. |
| Put each row in a numbered ticket, which the operator never sees | **Chosen** for operators that give results as rows come. `InTurn` and `TicketFlow` do it once for all of them, and their state stays as it was. |
| Sort by the timers' times afterwards | **Chosen** for operators whose timers give the results. It is what windows had. |

## What the numbers may be divided by

A first guess was to number by the key that is needed, as a lookup does. That reorders the operator's own keys: two events with one id and two accounts would race to be the first. So only columns that are in both keys divide the numbering.
If there are none, one task numbers all rows and one sorts them, though the operator's state and work stay spread. A join whose results update always has one sequence, since a row and its retraction may be caused by different sides.

Reading positions already mend the last shuffle before an output, so only earlier ones are numbered for it.

## Why it takes a plan version

The operator's input and output get other types, so tests that were kept earlier would not replay. It also costs two more shuffles, which a running pipeline should not get unasked. The move to version 3 keeps the state.

## What it costs

Two more shuffles for each operator that is numbered, and one for each that is sorted by time. A row with no result still sends a record, to end its turn. Queries that get them took 1.4 to 2.4 times the CPU time on a busy machine.

We compared the operators of 22 queries at versions 2 and 3: windows, joins, totals and tops in the shapes of Nexmark's, into a blackhole, keyed tables and a keyed topic. Only two differ, and order decides the result in both: a window by two keys into a topic with one of them, and an `OVER` into a table with another key.
A window whose keys are all in its table's key gets nothing. `bench/suite` and `bench/nexmark` have no SQL.
