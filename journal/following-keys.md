# Following keys through the code

**Problem.** `upgrade` ran both versions of one operator on captured records, from empty state. That missed a key which changed for records that no capture had, behind another operator, or by way of a broadcast table. It also refused a fix behind an operator that sends nothing from empty state, after up to 15 s for each operator.

**Decision.** `runtime/planning/origins` defines both jars, and follows each record's fields through the bytecode of each function, from the inputs to each `keyBy`.

- A key that is the same expression over an input's fields on every branch is known as that expression. It passes whatever else a function does, so the fix of `parcel-eta` needs no option.
- Any other is known by a digest of all the functions before it, with what they captured and all the code that they reach. It passes only if that is unchanged.
- A static field of the pipeline's own counts by its value, if that is plain. An object of the JDK that can't be looked into counts by the code that defined the pipeline.

Aggregates and orders are compared in the same way. Samples still run, since they give a better reason and have the nodes' zone, but they never settle a key.
A lambda does not tell which method it calls unless it is serializable, so the copy that is inspected has all of its lambdas made so.

## Options

Only the last was built.

| Design | What decided |
|---|---|
| Run the samples through every operator, with tables and state | It reads all the state, and still accepts what no record shows. |
| Ask if the key function's bytecode differs | It misses a step before it that changes the key's field. |
| Ask if any function before the operator differs | It is sound, but every fix outside the last operator asks. It is now the fallback. |
| Follow fields, and fall back on the digest | About 1,700 lines. |

## Costs

One run each, on a busy machine, for both jars together: 0.7 to 1.1 s for five plain pipelines, and 4.3 to 5.2 s for a hosted job with Flink in its jar.
A hosted function's records are never followed, so a fix of one asks for each operator with state behind it. So does a fix before a key that comes from state, from `split`, or from an object that setters fill.

## What it trusts

[What was at first only sampled](bugs/some-changes-were-only-sampled.md) is now followed, in `try`, `repair` and `TestPipeline` too.

The analysis trusts that no reflection sets a field, and that no filter stores into a record's array.

## What the first tester found

Seven bugs in a quarter of an hour, six of them worse than in 0.7.0. [Their story](bugs/following-keys-missed-and-refused.md) has the mends. The lesson is that a new check must not be allowed to shorten the old one.
