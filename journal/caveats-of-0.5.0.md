# The caveats of 0.5.0

A model listed every warning in the manual of 0.5.0 under which default settings lose records, answer wrongly or leak. This is what became of each. The verdicts other than "mended" rest on reading, and only those that say so were checked independently.

## Mended

Each has its file in `bugs/`, or a row in [the connectors' leads](leads-connectors.md).

- A bounded job left out a half-written line, or succeeded though Kafka refused its offsets.
- A redirect vouched for the inputs of a restore, and a restore revived revoked tokens.
- A Kafka transaction could be lost behind a removed abort marker.
- The recipe for an archive that overlaps a stream dropped rows, and the advice on aborting uploads contradicted the guarantees.
- A node without the store's mount made a new store. One with a new folder of its own still can't know.
- Debezium's repeats counted twice, and its decimals and times were misread.
- A retracted floating-point sum drifted, and a changed function met old accumulators.
- Half a surrogate pair was written as `?`.
- `apply` undid a repair, and `--dry-run` hid a refusal.
- Tests ran without `-XX:-SplitIfBlocks`.
- The role `status` saw quoted records, and a node's log held them.

## Open

The [known issues](../docs/troubleshooting/known-issues.md) have a key that several tasks write, and a secret that a restore makes valid again.

## No system could mend these

| Caveat | Why |
|---|---|
| Lines are written and deleted before a task looks. An overwrite keeps a file's bytes and time. | Nothing is left to see. |
| A batch starts with all the last file's bytes. A rename on S3 is slow. An upload is aborted behind a reader that moves files. | Two histories leave the same evidence. Another model checked each argument, and mended the third for buckets with versions. |
| A volume is rolled back, and no node or output remembers more. | See [the proof](bugs/rollback-in-place-leaves-no-trace.md). |
| Records that are made again after a restore have new ids. | The order in which the lost history merged its inputs went with it. |
| A consumer reads uncommitted records. MinIO loses an object in a power cut. A bucket keeps versions. | Another program decides those. |
| Whoever can read the store or a backup escapes the roles. A credential is not recognised. | The store has its own rights, and any text can be a secret. |

## The user chooses these

Each follows from a setting, from Flink's dialect, or from code that the user runs.

- **Dialect.** Whole numbers wrap, `AVG` of them is whole, and a decimal that overflows is NULL. State grows until a time to live is set, and that goes by the clock.
- **Time.** Watermarks move with the rows, so that a backlog gives the same answer as live input. `idle`, `lateTo` and `inTimeOrder` choose between waiting and lateness.
- **Types.** A table or a Parquet column rounds to its declared type. An upgrade that removes a field drops it, and a new number starts at zero. Other engines read an empty partition value as null.
- **Places.** A stopped pipeline keeps its slot so that it can resume, and `cancel` names the slot. Hard links are two names. A database without synchronous replicas can lose commits, and the output then stops. There is no capture budget until one is set. An `http://` store is not encrypted.
- **Trusted code.** Deployed code can read the node's secrets, set defaults by reflection, and repeat its side effects. Commands and the supplied review run the jar that they are given.
- **Recorded data.** Captures hold records for their retention, `keep` copies them unless it has `--pseudonyms`, and a bundle holds its seed.

## Not mended, since each needs a feature

A change stream can publish half a transaction. One customer can't be erased from captures. Tokens don't expire. Prometheus can't check a node's certificate.
