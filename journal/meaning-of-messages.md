# Reading messages as their writers meant them

## The problem

An independent check of bugs that other systems' users have reported, by a model, found five in how Reprise reads and writes messages. A review of the design, also by a model, found three in its client of the schema registry.

| How it showed | Cause |
|---|---|
| 12.5000 became 1250.00 when a column's scale changed. | A generated class holds a decimal's digits as bytes, which were passed on as they came. |
| Accounts with binary keys shared a balance. | `keyText` gave U+FFFD for every byte that is not UTF-8. |
| A new symbol of an enum stopped the pipeline. | The default in the class's schema was never looked at. |
| The manual's example crashed on a missing header. | `Envelope` took no null text. |
| JSON in a registry's framing was blamed on UTF-16, and a GUID was a bad record. | Only Avro and Protobuf knew of an id, and only of a number in the value. |
| One 429 or 503 registered the fallback form of a schema. | Any failure was taken for a conflict. |
| Every part cost a call to the registry. | Nothing kept the id. |

## Choices

- **A decimal is rescaled if that is exact, and otherwise stops the pipeline.** Avro's specification says that such schemas do not match, so refusing all was an option. But 12.5000 has one right reading. The record is good, so it is no dead letter.
- **A generated class keeps its schema inside any other type.** Before, only the outermost class's counted, so a plain record around it lost units, aliases and defaults.
- **An upgrade may not change the scale or unit of stored bytes and numbers.** We first missed this, although the new error tells users to generate the class again, which would have misread their state by the same factor.
- **A key that is not UTF-8 stops the pipeline.** A dead letter has no key, so it would lose data. Mapping each bad byte to a lone surrogate would keep keys apart without a stop, but a running pipeline would silently lose the state under its old keys.
- **Only a JSON object is read after an id.** Skipping five bytes before any JSON would read the Avro number 24 as 0, and take 16 for a blank line.
- **An output's id is kept for 10 s.** Keeping it for good would outlive a registry that has been replaced.

Old captures replay by their own rules. `Message` is in the API and can't see a task's, so `LossyText` tells it. Redirecting its methods in the class rewriter would have done too, but that handles only the JDK's classes.

## Tests

`GeneratedSchemasTest` holds 400 seeded decimals to `BigDecimal`, and `MessageTextTest` holds 500 seeded keys to the JDK's strict decoder. Both also read by the old rules, and so show the old answers. `SchemaIdsTest` uses a mock registry. No real registry was tried, and no speed was measured.

## What remains

A `byte[]` in a class of the user's own gets a decimal's digits as they are, since nothing says which scale the code assumes.

## An independent check

A model that did not write this work sent 36,000 messages through a real broker and two nodes, with a kill, a pause of 14 s, and a mock registry that failed 30% of its calls. They were Avro, Protobuf and JSON in all four framings,
with binary keys and headers, and generated classes in maps and sealed types at five scales. With the fixes below, every record came out once and right, and all 52 epochs replayed.

| Find | Fix |
|---|---|
| A generated fixed decimal in a record of the user's own was not rescaled, and an upgrade could change its scale. | Its schema is found by the field that holds it. |
| Renaming a generated class hid a change of scale from `upgrade`. | Types are paired by their place in the state, and fields as the upgrade pairs them. |
| Outputs of late records [escaped the checks of outputs](bugs/ignored-field-still-published.md#late-records-still-leaked). | They are checked like any other. |

The commands of 0.1.0, 0.2.0, 0.3.0 and 0.4.0 each started a pipeline with state and timers, fetched a bundle and kept a test. Their nodes were killed under load, and this build carried on through another kill.
Each run's 5,781 to 7,401 records and timers were exact. Every capture and bundle was identical, and each kept test passed on the fix and failed on the bug. Each release's store also went on after `backup` and `restore --inputs-whole`.

"Behind by" was not tried on real processes.
