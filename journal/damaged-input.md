# Input that is damaged but has valid checksums

Flipping bits only ever tested the checksums. What a reader does with nonsense that a faulty writer had sealed was unknown, so
the fuzz tests damage the content and then seal it again.

## What the first run found

It had 10,000 cases of runs, 2,000 of bundles, and 400 each of logs, manifests and crash evidence. None hung, and none was
identical with other outputs than production's. Our binary readers held up, since each checks a length before using it. The
failures were in the JSON and in the code around the readers:

| Times | Symptom | Cause |
|---|---|---|
| 581 | "Self-suppression not permitted" instead of the refusal | Closing a bundle's tape threw the read-ahead's exception a second time |
| 329 | A refusal inside a `CompletionException` | `Parallel` unwrapped only I/O failures |
| About 60 | `NullPointerException` | Jackson leaves an absent component null |
| About 50 | An index out of bounds | A route or task that the plan lacks |
| 8 | `OutOfMemoryError` in a 2 GB heap | A plan's parallelism sizes lists |

## Nulls

Jackson's own `FAIL_ON_NULL_CREATOR_PROPERTIES` knows no exceptions, and many records have optional components. A check in each
constructor would repeat what `@Nullable` already says, so one introspector reads that annotation. The first version asked the
constructor's parameter. But javac 25 drops the annotation of `byte @Nullable []` from a compact constructor's parameter, which
would have made sound data unreadable once such a record gained a check. It now asks the record's component.

## Plans

A check in `Plan`'s constructor would also throw on a node's control thread, for a request that should merely be refused. So a
plan reports its flaw, and a request, a manifest and a bundle each refuse it in their own way.

## Not done

A bundle's frame may decompress to 256 MiB, however small the file. Tighter bounds would not make a stranger's bundle safe, since
replaying it runs its jar.
