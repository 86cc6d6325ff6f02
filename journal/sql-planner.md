# Planning and compiling SQL

## The problem

Reprise had no SQL. A prototype showed that a Calcite plan can be compiled into an ordinary pipeline jar, and that every replay command then works. It also showed that `upgrade` accepted two edits that corrupt totals.
Its DDL was regular expressions, and its operators were string templates.

## The grammar

Calcite parses queries, but not Flink's DDL or its names of types.

| Option | Finding |
|---|---|
| Flink's parser | It is built for an older Calcite, and carries its own copies of Calcite's classes. Not tried further. |
| Extend Calcite's parser template | It needs FMPP and JavaCC in every build, for a generated parser of over 30,000 lines. Not built. |
| **Calcite's lexer, our statements, Calcite's queries** | Chosen. The script is cut into tokens once. Statements are parsed by hand, and each query's tokens go to Calcite's parser with their places. A cast's type is passed as one name. |

Windows are restated before validation as a SELECT with three marker calls, and become a node of their own right after. That gave `CUMULATE`, `window_time`, `SESSION … PARTITION BY`, named parameters and the old `GROUP BY TUMBLE` by one
mechanism. Calcite's own table functions lack the first two.

## A plan of our own

Calcite validates, converts, and runs a fixed list of rules. Its simplifier and its folding of casts are off, since they follow its own rules: it would round where Flink truncates. The result is lowered to records (`PlanStep`), which are pruned,
down to the fields of nested rows. Steps with the same structure are translated once, and share their operator.

## Expressions

Each expression is one Java expression. A call that gives NULL for a NULL argument becomes a small method, so no argument is computed twice and no method grows large. Nullable values are boxed. Whether a column can be null is taken from
the generated code and not from Calcite, which calls a decimal that may overflow NOT NULL. An IN of 3,000 values overflowed a method, so long lists became sets.

## Formats

Sources are read by the engine's own parsers into generated wire records, so that skeletons still make parsing quick and logs small. Flink is more lenient: it reads an object into a STRING, and 1.9 into an INT. A parser in the jar for all lines would have
lost the skeletons. So only a line that the strict parser refuses goes to a mender (`Format.mended`), which rewrites it. On a file of untidy lines, JSON agreed with Flink at once. CSV differed in an empty BOOLEAN and in the date 2027-1-1, and was corrected.

## Upgrades

Each operator carries a digest of what it does, in terms of the tables' own columns. Where its input updates, a second digest covers every filter and expression on the way, and the operators that send the retractions. Between two scripts, only these are compared, and no records are tried.

The first version had two holes, which its own tests found:

- An operator with no state yet was not checked. With its filter loosened, it would have been sent a retraction of a row that it never had. Retractions are now checked against the sender's state.
- Stored rows are matched by their fields' names. Swapping two aliases kept the meaning, and would have swapped the stored values. A column that is only passed on now keeps its source's name, and the names of computed ones are part of the digest.

Another model's testing found a third. Dropping NOT NULL from a summed column kept the meaning, but gave the total a count that started at zero. So the fields of the stored state must now be the same too, which also guards against a later release's layout.

Anonymous columns were first shown in `trace` as their expression's text. A fix then renamed the field that it fixed, and `replay` showed one field gone and another added. They are now named after the aggregate that takes them.

## Start-up

Calcite is in `reprise-sql.jar`, which the launcher uses only for a command that is given a script. That jar has a cache of classes of its own. `reprise sql` starts a real node in its process, so that every connector works as on a cluster.
On three cores of a loaded machine, a small query took 2.6 s from the command to its exit. That is one run. Calcite's compiled handlers of metadata are replaced by its proxies; that was not timed by itself.

## The Flink SQL cookbook

The SQL of each of the 35 pages of `ververica/flink-sql-cookbook` was run as one script in the test kit, with 50 rows of `datagen` in place of its `faker` connector. Answers were not compared with Flink's. Of the pages, 25 run. Those that read Kafka or files were given no rows.

| Pages | Why the other 10 don't |
|---|---|
| 2 | They need `MATCH_RECOGNIZE` or Python. |
| 1 | It has a database's password in its text, which must be a secret here. |
| 1 | Its `PRIMARY KEY` lacks `NOT ENFORCED`. |
| 1 | It joins as of the right table's processing time. |
| 1 | It reads Kafka from a group's offsets, and names no group. |
| 4 | They are not valid as one script: a table is created twice, a query has a stray semicolon, and two name a table that has not been created. |

## Odd spellings

A JSON `BOOLEAN` read `1` as TRUE, because the engine's parser is lenient in its own way, and the mender saw only what that refused. A flag on the reader would have had to reach four places that make decoders.
So the rule is an annotation on the generated record, `PlainJson`, which every decoder finds by itself. The oracle now reads about 125 spellings as each of 25 types. That and Flink's source showed further differences: fractions in
small integers, Base64's padding, spaces around times and decimals, days past a month's end, and fractions within nested text, which Flink spells anew. With `ignore-parse-errors`, Flink drops a row after some bad Base64, and Reprise keeps it with a NULL.

## Left to try

- A kind of JSON hole that takes any value as text. A table with a STRING column over nested JSON now sends every line through exceptions and the mender. A million such lines first took 55 s of CPU, against under 1 s for tidy ones. The printer has since been rewritten without streams.
- `sink.partition-commit.policy.kind`, which Nexmark's q10 sets. `_SUCCESS` files need the sink to be told each epoch's watermark.
- The registry's schemas reach the decoder only for values.
- The hint `STATE_TTL`. It would travel in `StepOrigin`, and `RegularJoin` would take a `StateTtl` for each side.
- CSV's other quotes, escapes, comments and nested columns, and a JSON array as many rows.
- Aggregates that are removed or reordered could keep their state, if each total were named by its own digest.
- A user's accumulator is decoded and encoded as JSON for each row. A generated copy would be quicker.
- Columns are pruned before steps are shared, so a view with a join runs once for each set of columns that is read from it. Pruning a shared step to the union would save that state, but an edit to one INSERT could then refuse the state of another.
